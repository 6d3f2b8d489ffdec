# A restored dispatcher's "No boat is coming" stands above her older "A boat is on its way", at every desk

**Found by** a tester, which is a model, on real processes. These are its notes.

- Class: WRONG.
- Promise: B5, C10, C14; BUGS.md: "Everyone sees each reply once, in its place". It is the screen of `colleagues_reply_looks_new` by another trigger. All clocks are right.
- Trigger: a dispatcher replies from a restored app before it has its calls back from the gateway. By the code, any colleague who replies while cut off, and has missed two replies, does the same.
- Steps: backup with the call; three replies, 2 s apart; restore; a fourth reply while the gateway restarts.
- Effect: she and her colleague read "How many are you?", "No boat is coming: walk out", "Go upstairs", "A boat is on its way". Under load (run 22) the caller's own lines were reordered too, by a later reply's `RepliesOrdered`.
- Cause (read): `rank` (client/calls/replying.rs:31) is one above the replies that this app knows, and `Reply` sorts by rank before its date (wire/call.rs), so unrelated replies are ordered by how many each author had seen.
- Repeats: 2 of 2 on 867559bb; the control passes. 0.5.0 was not run.

**It is open,** and no fix has been tried. Its script is expected to fail.
