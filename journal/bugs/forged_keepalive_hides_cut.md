# A forged keepalive kept an emergency on a cut link

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it showed.** Someone on the path drops all that two nodes write, and sends each a keepalive every 50 ms. An emergency then waited 30 s before it tried another way.

**Cause.** Any byte lifted the suspicion of a link, and a node with a slow disk reassured its neighbour with bare keepalives.

**Fix.** Only a sealed transfer puts off the suspicion that an unanswered emergency raises. A node with a slow disk repeats its last mark in place of the keepalive.

**Test.** `forged_heartbeats_keep_no_emergency_on_a_cut_link` in `carriers/stream/tests/link/forgery.rs`.

**Cost.** About 100 B in place of one, ten times a second, while an urgent bundle waits for a disk. A slow link sends them more seldom, and is suspected later by the time of one piece.

**Left.** Texts still wait 30 s on such a link. Sealing every heartbeat would make an idle link cost 100 B a second where it costs one, and would gain little: whoever can forge them can as well pass them and drop the rest.

A shorter wait for a sealed answer was weighed too. An answer queues behind the peer's own piece, and 32 KiB take 9 s on a link that has faded to 30 kbit/s. Until its tag comes, such a piece looks just like bytes that a forger trickles in.
So leaving keepalives out of account only changes what is forged, and a wait much under 30 s ends sessions that work.

`known_issue_forged_heartbeats_keep_no_text_on_a_cut_link` shows that wait.
