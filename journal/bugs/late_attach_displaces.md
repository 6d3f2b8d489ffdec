# An only device was displaced by its own stalled link

**Found by** the testers `clients` and `record`, both models. It is also `late_attach_real_tcp`.

**How it showed.** The Wi-Fi dropped for 8 s just as an app proved its key. The app dialled again and attached. The first proof then arrived, and the app said "in use on another device" and took no mail, even after a restart.

**Cause.** A node gave the identity to whichever proof it read last.

**Fix.** A node numbers its challenges, and turns away a proof that answers an earlier one than the attached app's. A device dials again only after it has given up, so its new challenge is always the later. A true second device that loses this race tries again in 30 s.
An id for each device would have done too, but needs a new field in every attachment, and a copied folder shares it.

**Test.** `a_proof_that_comes_late_on_an_abandoned_link_displaces_nobody`, in `crates/node/core/tests/node/guards.rs`.
