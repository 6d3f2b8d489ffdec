# A county's only dispatcher declines every call while she is abroad

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

**Promise.** C1: a call goes on until a person takes it. docs/internals/calls.md does say that a dispatcher's app declines calls abroad, so this is the cost of a deliberate fix. The dispatcher's guide and the known issues don't mention it.

**Class.** HANG. A regression from a6426669: 0.5.0 shows her this call. The call is not lost: in another run it came 2 s after she returned to a live home gateway. The caller rightly sees "Nobody reached yet".

**Trigger.** A county is dark, and its dispatchers and the caller are in a treaty county that has no desk.

**Steps.** Bay is dark, and its only dispatcher runs her app in Hill. Ana calls on the road, and then joins the same gateway. The gateway offers the call to the dispatcher, whose app declines it 8 times in 90 s.

**Cause.** The check of `away_at()` before `open_call`, in crates/resident/client/src/client/calls/desk.rs, returns `Discard::Unopened` whether or not any other desk is listed or in reach.

**Repeats.** 2 of 2, and once with the call made at the shelter (which 0.5.0 refuses). The control and 0.5.0 each passed 1 of 1.

**It is open,** and no fix has been tried. Its script, `only_desk_abroad_gets_no_call`, is expected to fail.
