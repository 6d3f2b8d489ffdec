# A mirror that had refused one long text got no emergency for a minute

**Found by** the fault simulator's check of second disks, on seeds from 700000 with full stores.

**How it showed.** A gateway's mirror was nearly full of copies. Texts of 45 bytes and emergencies stayed on one disk, though it had room for them. The same long text was refused each minute, so that could last.

**Cause.** The ward knew only two sizes, texts and files, and took a refusal for all of that size. So the room that a mirror keeps for emergencies was never asked for. A refusal by a failing disk also held after that disk had recovered.

**Fix.** The ward remembers the least size that was refused, and an emergency counts as the smallest. It forgets that when the holder is sound again.

**Test.** `a_mirror_that_has_refused_a_long_text_still_gets_a_short_one_and_an_emergency` in `crates/node/core`.

**Cost.** A full mirror is offered a few more copies each minute, each smaller than the last.

**The check was wrong too.** It took a store's use from a figure that leaves copies out, so a mirror that copies had filled to 63% seemed empty.
A first correction excused a mirror from 50% with its copies, which a second model found too lenient. The check now also asks for all the room that the manual gives to copies.
