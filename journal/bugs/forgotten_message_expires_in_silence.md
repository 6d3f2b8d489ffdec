# Nobody reported the expiry of a message that its sender's backup lacked

**Found by** a model that gathered the faults on record.

**How it showed.** Ana wrote to Ben after her backup, and lost her phone. The text expired on its way, and her restored app never said so.

**Cause.** The message's id, its expiry and the digest that checks its receipt were only on the lost device.

**Fix.** [Her roster lists them.](../traces.md) The restored app checks their receipts, and gives a line to each that expires with none.

**Tests.** The client's `traces.rs`, and `a_text_that_her_backup_lacks_gets_a_line_if_it_expires_and_none_if_it_arrives` in the engine.

**Cost.** A node and its mirror each write a record of up to about 5 kB when a message is sealed, and another when it is settled. A restore at another gateway has one more text mailed to it. A node gives rosters 4 MiB in place of 2. The app's database has version 9.

**Past 64 messages.** The list had one page, so a flood's earlier texts still expired in silence. It now has 16. A message's serial chooses its page, so none ever moves, and each page keeps its own stamp. Filling pages in order of age was weighed: one receipt would then change them all, and a stale page from another gateway could take a true report back. `every_text_of_a_flood_is_reported_though_its_app_is_lost_at_once` has 1,000 texts. A node now gives rosters 24 MiB, as 4,000 phones with 25 unconfirmed texts each need 8.

**Left.** An app that no roster reaches [can't know](../../docs/limits.md#backups-and-devices). The list has room for 1,024 messages.
