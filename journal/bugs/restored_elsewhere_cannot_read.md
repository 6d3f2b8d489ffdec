# An app that was restored at another node could not read its newer contacts

**Found** earlier, and listed as a limit.

**How it showed.** Someone first wrote after the backup. If the app was then restored at another node, or after its node had restarted, their next message did not open until their own app asked why receipts had stopped:
after 5 minutes for an emergency by radio, and 6 hours for a text.

**Cause.** A restored app learns of such people from its roster, which only its last node had, and only in memory.

**Fix.** A node keeps each piece of a roster as a record. When it hears a note in a higher era, which means that another device has taken the identity over, it mails the pieces to the resident as texts, if it was
their last node or is their home. The app then asks again for what it had declined.

**Not chosen.** Telling the sender's node that a bundle was declined: a bundle doesn't name its origin, and that would be two more bytes on each. A shorter timer at the sender fires for every phone that is switched off.
Mailing the roster at every move would cost the radios most in an evacuation.

**Cost.** A new type of record, which takes at most a thirty-second of a node's quota, and a write for each new conversation. A restore elsewhere costs about 38 B of mail for each conversation, from up to two nodes,
within the resident's own share of the air. A node mails a roster only once, so one resident can't fill the air from afar.

**Left.** The sender's timer still covers a roster whose node has lost its disk or is cut off, or was not the resident's home and is reached only by radio, as no note then tells it of the restore. A mailed roster waits among the texts.

**Tests.** `a_roster_outlasts_a_restart_of_its_node` and `a_roster_follows_an_app_that_is_restored_at_another_node`, in the fault tests' `rosters.rs`.

**Why the rest has no fix at the recipient.** Its envelope names the sender by a number that only the lost device and the roster could read, and its bundle names no origin. With no roster in reach, nothing that the app or its node has
says whom to ask. Each way out is paid for by all mail: a name on every envelope, a roster mailed at every new contact, or a shorter timer at every sender. The mail is late and not lost.

**Later,** rosters were [mirrored](../mirror.md), and a keeper tells a shelter that only radio reaches of the restore. The timer now covers only a roster that no carrier reaches.
