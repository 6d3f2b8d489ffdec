# A record that was corrupted while it waited left its message on one disk

**Found by** the fault simulator's check of second disks, in the trial that is saved as `one_disk_41`.

**How it showed.** Only a mirror had a saved text for three minutes, with its ward in reach. Mail for an absent phone could stay so for days, and the loss of the other disk then lost it.

**Cause.** The trial's many rollbacks had nothing to do with it. One step corrupts the gateway's disk while the text waits for the radio. Damage shows only when a record is read, and nothing read that one until its turn came. The same held for a mirror's copies.

**Fix.** Both sides read what waits every 50 s (`mirror/scrub.rs`). A ward that finds damage gets the message back, as after any failed read. A holder drops a corrupt copy, and compares tables.

**Not chosen.** Excusing corrupted disks in the check, as the loss is real.

**Tests.** `mail_that_is_corrupted_while_it_waits_is_soon_on_two_disks_again` in `crates/node/core`, and `a_saved_message_gets_to_a_second_disk_among_many_rollbacks`.

**Cost.** Each side reads up to 128 KiB or 128 records a second while mail waits, so a pass over a gigabyte takes over two hours. A file is read whole, as when it is sent. Nothing more is written.

**What is left.** A read that the page cache answers shows nothing of the card. A holder keeps a copy that fails to read with an error, as that may pass, and doesn't ask for another.
