# A crowd's downloads never ended

**Found by** the tester `carriers`, a model.

**How it showed.** A hundred residents each awaited 100 KB on a shared 500 kbit/s. All started, timed out and started again.

**Cause.** Each link keeps at least 8 KiB in flight, so a hundred made a queue of 13 s. An app gave up 8 s after its ping, though pieces kept coming.

**Fix.** Any record from the node puts the app's deadline off. The node sends the pieces of only eight files at once, which bounds the queue for any crowd. A turn that ends only pauses its file.

**Tests.** `an_app_whose_answer_queues_behind_its_download_keeps_the_link` in `common/applink`, `only_a_few_download_at_once_and_each_has_a_turn` in `node/daemon/src/turns.rs`, and the script of this name.

**Cost.** Eight phones that stall keep other photos waiting for up to 20 s. Texts don't take turns.
