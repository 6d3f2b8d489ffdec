# An app stepped back for a life of its own that it had forgotten

**Found by** fault seed 2006 with `--with restores`.

**How it showed.** An app took its identity over, and was then put back unnoticed to before that. It attached at a node that had not heard of the take-over, and the note came a moment later. The app said that its identity was in use on
another device, and got no mail until its resident wrote or took the identity back. Nothing was lost.

**Cause.** A signed note of a higher era that comes after attaching is just what a second device's restore looks like.

**Fix.** The two differ in which machine signed the note. A laptop's app keys the secret behind its signature's nonce with its machine's id and its folder's path. It signs a rival note again, and if that gives the same bytes it outbids it once, as it does a note that comes by radio. A clone of the machine that is in use outbids it again, and the first then steps back.

| where the mark goes | why not, or why |
| --- | --- |
| Four more bytes in each note | It changes the notes on every node's disk |
| The low bits of the stamp | Eight bits cost half a second of order, and one second device in 256 would pass for this one |
| The signature's nonce | Built. No byte or format changes, and only the key's holder can see it |

**Tests.** `an_app_does_not_step_back_for_a_life_of_its_own_that_it_has_forgotten` and the two after it, in the client's `devices.rs`.

**In a browser** the store has a random name in the machine's place, which is in no backup. The test is `a_phone_that_is_put_back_does_not_step_back_for_its_own_take_over`.

**Left.** If the storage is erased, a backup is restored there, and the older storage is put back, the two lives share nothing that a second device would lack. The app steps back and says so. To test every such note would bring back [slow_second_device_steps_back](slow_second_device_steps_back.md), in which a lost phone keeps the identity.
