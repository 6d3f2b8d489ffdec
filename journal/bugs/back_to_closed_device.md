# A phone that came back after a laptop was used could read nothing

**Found by** the testers `clients` and `leads`, both models.

**How it showed.** Ana closed her phone, restored its backup on a laptop, chatted, and went back to the phone. It said "Connected", and could not open Ben's emergency, which was sealed for the laptop's keys.

**Cause.** A device learnt of another only if both were attached at once, or if the other's note named another node.

**Fix.** As an app attaches, its node shows it any note that it has for that resident. A restored device always signs one. If the app never signed it, it starts afresh as after a restore, so its contacts seal anew what has no receipt. [slow_second_device_steps_back](slow_second_device_steps_back.md) has the rules.

**Test.** `a_device_that_was_closed_while_another_was_used_catches_up_at_once`, in `crates/resident/client/tests/client/devices.rs`.

**Cost.** Each change between two devices is a restore to their contacts, with its notice and handshakes.
