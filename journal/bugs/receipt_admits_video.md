# A video with no room waited, and was never refused

Found by the tester `third`, a model.

**How it showed.** A gateway held one video of Ana's and a receipt for another text. Her second video was admitted, and stayed "waiting". 85cb530 refuses it.

**Cause.** The fix of [delivered_video_refuses_text](delivered_video_refuses_text.md) took any short mail for the sender to be about to release all that they hold.

**Fix.** Only the app can tell what a receipt settles, so the node no longer guesses for a file (`core/src/apps/requests.rs`). It admits it as soon as releases have made room, and refuses it 2 s after the app has read its short mail, or 32 s after it attached.
Answers give messages their places, so later requests wait behind it. An emergency never does: whatever is ahead of it for the same mailbox is admitted on the old guess, which can only make a file wait. So is all of a queue of 256.
A text keeps the guess too, as one with no room still passes unsaved.

**Rejected.** Counting only copies that have left the node. That passes the script, and fails where the video's absent recipient lives at another gateway.

**Tests.** The script, `a_second_video_is_admitted_only_if_the_receipt_that_waits_is_for_the_first` and the two after it, in `node/core/tests/node/large_files.rs`.
They replace the half of `a_video_whose_receipt_waits_has_nothing_of_its_senders_refused` that asked for a yes to a file before any release, which was this bug.

**Cost.** Texts that are asked for behind such a file wait for its answer.
