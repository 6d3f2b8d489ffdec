# Untaken calls that moved spent all the duty that was kept for emergencies

Found by a tester, which is a model. It came with the fix of [moved_call_waits_for_duty](moved_call_waits_for_duty.md).

**How it showed.** At 1% duty, after 40 untaken calls, an emergency text had not crossed in a minute.

**Cause.** A note of moves joined the emergencies whenever one short call could still leave, however long the note was.

**Fix.** Such notes take at most a sixteenth of an hour's duty at a node, which is half of the least that texts leave. Others wait among urgent receipts.

**Tests.** The script, and `a_crowd_of_untaken_calls_leaves_duty_for_an_emergency` in `lab/faults/tests/system/calls.rs`.

**Cost.** Once texts have used their share at 1% duty, only the first few untaken calls of an hour move without waiting for duty.
