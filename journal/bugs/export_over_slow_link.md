# One photo behind a slow link emptied the stick

Found by the tester `operator`, a model.

**How it showed.** A 5 MB photo waited behind a link of 256 kbit/s. `export` gave up after two minutes, with neither the emergency nor the plan on the stick.

**Cause.** The command had a fixed time for each file, however well it was coming. One file held a node's emergencies and its photo, the nodes were taken one after another, and the plan came last.

**Fix.** The command waits for as long as the node says that it is working, and the node for as long as pieces come. Pieces are 2 KiB and not 60, so that one crosses the slowest link in time. The export takes every node's emergencies, then the plan and alerts, then every node's texts, and photos last.

**Test.** The second test of `stick` in `harbor-daemon`, the order of the files in `a_stick_takes_the_mail_of_every_node_that_its_own_reaches`, and the script.

**Cost.** A node with mail is asked up to three times more, and may fill three small files in place of one. An export goes ahead of files on its links, and has a quarter of one while texts wait.
