# Mail that waits for duty goes round its gateways

**Found by** a model that read fault trial 77100053. It is open.

**How it shows.** A file passed among three gateways over Wi-Fi every 15 to 30 s, for 50 minutes. So did receipts and texts. All were delivered.

**Cause.** It is no repair, and no restore is needed. The three share a channel, and had spent their duty of 1%. Every 15 s a node may move an eighth of a queue to a hop that has become cheaper, and at least one bundle. Whichever gateway has the queue is then the dearest.

**Why it stays.** That move is how three modems share a backlog. Damping it changes the time of every storm, and we had no time to measure that. It costs no air, only writes to the three disks.

**Test.** `known_issue_mail_that_waits_for_duty_does_not_go_round_its_gateways`.
