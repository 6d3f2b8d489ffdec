# A read-only home or old shelter blocked a text between two people at a sound gateway

**Found by** the tester `core`, a model. The second script is `mail_chases_old_shelter`.

**How it showed.** A text waited for good at the gateway where its recipient was attached, as it was bound for her home or her last shelter, and that node refused it. With that node switched off, it arrived.

**Cause.** A failing node only called its links unstable. It still had a route, so it stayed the keeper, and mail was still forwarded to it.

**Fix.** Link state has a word for a failing disk. For all but emergencies, their receipts and notes, such a node counts as having no route: an heir keeps its mail, and a keeper holds what it would have forwarded there.
Any other way, radio too, beats one through it. Where there is none, the node before it sends a spare to a recipient on its own side. A node's modems say the same on the air after 10 s.
Emergencies still go to the node itself, as a resident may have no other gateway.

**Tests.** Three in `node/core/tests/node/failing_disks.rs`, `texts_go_round_a_radio_node_for_as_long_as_its_disk_fails` in the router, and both scripts.

**Rejected.** Calling the node's links down would do for texts, but would cut off emergencies too.

**Cost.** One more link state on the wire. Texts may take the air while a relay's disk fails.
