# A video with no room waits, and is never refused

Found by the tester `third`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A gateway held one video of Ana's and a receipt for another text. Her second video was admitted, and stayed "waiting". 85cb530 refuses it. Nothing is lost, so the fix that caused it stays.

**Cause.** The fix of [delivered_video_refuses_text](delivered_video_refuses_text.md) takes any short mail for the sender to be about to release all that they hold. The node could put its answer off until that mail has been read.

**Test.** The script, which is expected to fail.
