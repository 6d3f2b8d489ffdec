# A mirror whose disk had been full erased the last copy of a text

**Found by** the fault simulator, seed 99001483.

**How it showed.** A text waited at its home, with a third copy at the mirror. The mirror's disk filled, and the home went back to an old disk. Ten seconds later the mirror's disk recovered, and no disk had custody any more. Only the origin's repair brought the text.

**Cause.** The copy gave way, rightly, while its ward still had the text. But a full disk can't record a removal, so the copy stayed on it, unknown to the running node. The removal took effect when the disk recovered, on the strength of a word that the ward's restart had voided. The same held for a copy that was handed back from such a disk, and for a ward that died.

By reading we also found that a copy stayed marked to give way across its ward's restart. The ward could then vouch for it with the very copy that it had been handed back, before that was on its disk.

**Fix.** While its disk fails, a mirror remembers what it has given up. It takes that up again when the ward restarts or falls silent. A restarted ward avoids a failing mirror, so the mirror asks after any news of a link. A mark to give way holds only within one run.

**Considered.** Giving way only where the store can free a block by it. That would have cured this seed, whose copies were a few hundred bytes, but not a text that shares a segment with a photo.

**Tests.** The trial, and `a_copy_that_gave_way_on_a_full_disk_serves_until_it_has_left_that_disk` in `node/core/tests/node/mirrors.rs`.

**Cost.** The ward no longer says when such a copy is finished, so a delivered message may be sent again, as after a restart of that mirror. Past 4 MiB, a copy that gave way is gone for good.
