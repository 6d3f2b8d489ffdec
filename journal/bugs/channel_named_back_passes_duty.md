# A modem's record of duty went with its channel's name

**Found by** the tester `steward`, a model, with `renamed_channel_loses_duty`.

**How it showed.** A renamed channel counted as having lost its record, and carried no texts for an hour. One that got its old name back believed that name's old record, and its modem sent 7.4 s where the law allowed 6.

**Cause.** The record was named for the channel, and the law is for a transmitter.

**Fix.** A `modem-*` file in the data folder names the record that each port last kept. A port that has changed its channel starts from the greater of the two records, at every moment. That file moves on only once the new record is on the disk.

**Rejected.** Naming records for the port. Serial ports change names and places by themselves, and the same fault would come back with that.

**Tests.** `a_record_follows_its_port_through_every_name_of_its_channel` in `modems/driver/tests/duty.rs`, and both scripts.

**Cost.** A name that comes back brings what was on its old record, for one window. A channel that is renamed in the same start as the upgrade, or together with its port, is treated as before.
