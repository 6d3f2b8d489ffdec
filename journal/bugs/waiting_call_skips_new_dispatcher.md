# A waiting call skipped a new dispatcher

Found by a tester, which is a model.

**How it showed.** She waited for its next repeat, which can be hours away.

**Cause.** A copy lists the dispatchers that it has tried by their places in the plan, and she had her forerunner's.

**Fix.** When a newcomer takes a place that another has had, each node sends its waiting calls on afresh. Doing so at every change of the list spent scarce air on needless copies, and took fault trial 51007570 to 16.3 hours, where its test allows 16.

**Test.** `a_waiting_call_goes_to_whoever_takes_a_dark_dispatchers_place` in `crates/resident/engine/tests/calls/successors.rs`.
