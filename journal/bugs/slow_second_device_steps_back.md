# Clocks decided which of two devices had the identity

**Found by** the testers `clients` and `leads`, both models.

**How it showed.** A spare whose clock was 40 s slow was restored moments after the phone had attached elsewhere. The spare stepped back.

**Cause.** Notes of whereabouts were ranked by the devices' clocks, and an app took a note for a live device's if its stamp fell within its own attachment.

**Fix.** A stamp now has an *era* above its milliseconds, which a restore or a take-back raises. A node also says whether it knew a note before the app attached. An app that meets a note which it didn't sign goes by these alone:

| the note | the app |
| --- | --- |
| The node knew it before the app attached | Is the later device, and outbids it. Unless it has just been restored, it catches up |
| It comes later, in the run in which the app took over, and before IP has joined it to its home | Outbids it, once |
| It comes later, signed, and of a higher era | Steps back |
| Any other that comes later | Outbids it by exactly one era, once, and catches up. A device that is in use knows that stamp and outbids again, and the app then steps back |

The last row is for notes by radio, which have no signature and may be days old: a lost phone must not displace the only one that is left. The holder of the highest note never steps back, so both can't.

On real processes, with a third device at a radio shelter, the first version had two faults. The second device still held its right to outbid once, and so won. And its new note went only to the keeper, so the shelter went on saying "connected". That right now ends once the app is in touch with its home, and an outbidding note also goes to the node of the one that it beats.

**Tests.** `the_first_device_steps_back_whatever_the_clock_of_the_second_says` and the two after it, in `crates/resident/client/tests/client/devices.rs`. They replace one that pinned the rule by clocks. A node's test now expects the note before `Attached`, and not after.

**Cost.** The app link has a new packet, for a note that came by radio. A restored resident's note takes one or two more bytes on the air. A captured node that forges two notes in turn can make an app step back, where it could only divert the mail in silence before.

**Two restores of one backup** have the same era. The earlier, if it was cut off, still had its right to outbid once, and so the later stepped back. A take-over's stamp is now odd, and a device whose clock is borne out gives up that right
to one that is dated within its own time. The test is `of_two_restores_of_one_backup_the_earlier_steps_back`. Across a partition nothing but their clocks orders the two, so with a wrong clock there is no fix, and a later note of a move doesn't say when its device
took over. The one that steps back says so, and loses nothing: `known_issue_the_earlier_of_two_restores_steps_back_although_the_later_has_a_wrong_clock`.
