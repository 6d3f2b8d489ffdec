# A hand-over at the end of a shift can bring a closed call to the next desk as new

Also `closed_call_follows_shift_end`. Found by the tester `shifts`, a model. **It is open,** and came with [the hand-over](shift_ends_with_untaken_call.md), whose bug was worse.

**How it showed.** A hand-over that Ctrl-C could not send went at the next start, though the call had been closed since. And where a colleague answered 3 s late and closed the call, the next desk still had it as new a minute later.

**Cause.** By reading, the hand-over is sealed when the app stops, and nothing withdraws it or follows it with the mark.

**Test.** Both scripts, which are expected to fail.
