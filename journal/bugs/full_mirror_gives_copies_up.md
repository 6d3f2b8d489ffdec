# Copies that a full mirror gave up are lost with their gateway's disk

**Found by** a model that read the docs' limits. **It is open.**

**How it shows.** A mirror's own mail fills its store to 70%, and its ward's copies give way. The ward then loses its disk, and the senders stay away.

**Where no other disk has room.** The mirror's store can't hold both those copies and its own residents' mail. Keeping the copies refuses that mail, where giving them up leaves each message on one disk. So with two full disks some message is on fewer than two, whatever a program does.
The promise is only for a node with room. The ward turns to its second folder, which saves the mail unless the whole machine goes.

**Where a third node has room,** that is no proof. The mirror drops a copy as soon as its ward has read its own, and the ward only then gives it to the next holder. For a text that leaves one round trip with one disk, and for a file the time that it takes to cross. Keeping the copy until the next holder has it would close that gap, and needs a bound for a mirror that goes on filling. That was not tried.

**Test.** `known_issue_mail_outlives_its_gateways_disk_though_its_only_mirror_has_filled` has the first case.

**A second model refuted that argument.** A mirror can refuse the new mail, of which nobody has been told "Saved". Nor are two disks full in the test: the mirror drops about 80 kB at 70% of 1 MB.
Its cure is that a text's acknowledged copy stays until it is released or another disk has it. Such copies count against the mirror's quota, up to a fixed share, and emergencies keep their reserve. That needs a word from the ward that the next holder has it, and closes the gap with a third node too. It has not been built.
