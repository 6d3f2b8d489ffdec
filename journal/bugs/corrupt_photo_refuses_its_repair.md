# A corrupt photo kept its own repair out

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A home that was 35% full dropped a corrupt photo, and refused its repair 13 times in 150 s.

**Cause.** Its bytes stayed on its mailbox's account while a text waited there too.

**Fix.** [Accounts are counted again](corrupt_photo_keeps_share.md).

**Test.** `a_crowded_home_takes_the_repair_of_a_photo_that_rotted_beside_a_text` in `crates/node/core/tests/node/mirrors/accounts.rs`.
