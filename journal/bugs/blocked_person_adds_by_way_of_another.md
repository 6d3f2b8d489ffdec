# A blocked person added her by way of another member

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Eve's invitation was discarded, but Ben's next post led his app to send the list, and that brought Ana in.

**Cause.** Nothing asked who had written her entry.

**Fix.** If that person is blocked, the app leaves at once and tells the other members, so that they stop writing to her. An app now sets the author of each entry in a change itself.

**Not chosen.** Ignoring the list. The honest members would have gone on sending her every post.

**Tests.** `someone_blocked_cannot_add_her_by_way_of_another_member`, in `crates/resident/engine/tests/people`.
