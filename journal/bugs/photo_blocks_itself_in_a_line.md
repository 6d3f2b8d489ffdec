# One photo and its own second copy refused each other

**Found by** the tester `recheck`, a model. 85cb530 showed the photo.

**How it showed.** Three empty gateways of 4 MiB stood in a line. Ana sent a photo from the first to Ben's home, the third, and walked to the second. He came to the first, and was never shown it.

**Cause.** Her app had submitted the photo again at the second, whose copy set out for his home just as the home sent its own to him. Neither node had room for two.
The fix of [kept_copy_blocks_its_own_photo](kept_copy_blocks_its_own_photo.md) sent on only a copy that was at rest, and this one stayed queued for as long as the home refused it.

**Fix.** `send_kept_copy` also turns a resident's own copy round if it is being refused on its way to the keeper, and the file that has no room has been forwarded from there. No custody changes by that: the own copy stays until its receipt, and the neighbour keeps the other.

**Rejected.** Turning round a copy that is only in transit. The test passes without it, and such a copy is let go once it has left, so the keeper would never see it.

**Tests.** `copies_of_one_photo_that_meet_in_a_line_of_small_stores_let_it_pass` in `node/core/tests/node/full_targets.rs`, in which 21 of 60 cases stood still before.
The script needs the two copies to set out together, so it showed the bug only on some runs: on a loaded machine a debug build passed it without the fix.

**Cost.** As before, the home's copy follows after the receipt.
