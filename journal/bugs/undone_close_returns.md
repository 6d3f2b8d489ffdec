# A gateway told a restored dispatcher of a close or a take that had been undone

Found by the tester `recheck`, a model. It came with [the fix for a restored desk](restored_desk_reopens_closed_call.md).

**How it showed.** Maria closed a call by mistake, put it back, and restored a backup from before it. Her gateway gave her the call and then her old close, so nobody had it. A restored colleague likewise got a take that she had put back.

**Cause.** A gateway kept what had become of a call until another close or take replaced it. Opening the call again left that as it was.

**Fix.** A word that a call is open ends all that the gateway keeps of earlier marks, for every dispatcher, and a late word that is older than the open call is not kept. The app remembers each gateway that it has told of a close or a take, and sends them that word too.

**Tests.** The script, `undone_take_returns`, and the two tests with `was_undone` in their names in the engine's `calls/closes.rs`.

**Cost.** A few bytes on the device for each settled call, and a note to each such gateway while the call is open again. A gateway that this note has yet to reach can still give a restored app the old close. The caller's app then reopens the call when it next runs.
