# A tar backup lost its mail when it was unpacked onto a data disk

**Found by** the tester `depot`, a model, with a fuzzer of backups on real processes.

**How it showed.** A stopped gateway's whole folder was archived, and unpacked where `data` was a mount of its own. Tar named some files that it couldn't link. The node listed no problem, and its saved text was never shown. 85cb530 passes.

**Cause.** [An earlier fix](mounted_while_stopped.md) gave each file of the log a second name in `node.links`. Tar stores the bytes under the name that it meets first, and can't link the other across mounts. So the log was only in `node.links`.
A start took a link with no other name for a file that had been deleted, and dropped it.

**Fix.** Links are pruned only on the data's own mount (`daemon/src/data/lifeline.rs`). Elsewhere they become an orphan whose mail is taken in, unless the data folder has every one of those files at the same length, as after a move.

**Rejected.** Asking the roll whether the file was meant to go. That would keep a wipe a wipe, but the roll is written as best it can be, so a guess would discard mail. Telling operators to leave `node.links` out: that is a warning.

**Tests.** The script of this name, and the two tests in `lifeline.rs`. One of them held that a deleted folder leaves no orphan when the data is next on another mount. That is the state which tar leaves, so it now holds the opposite, and checks a wipe on the same mount instead.

**Cost.** If a data folder is wiped and put on another disk with no start between, the mail that was waiting in it is delivered after all. Deleting `node.links` too prevents that.
