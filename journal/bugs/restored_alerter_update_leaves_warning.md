# A restored alerter's Update left the old warning in force

Found by the tester `pocket`, a model.

**How it showed.** An alerter's backup was older than "Stay indoors". After a restore she issued the office's Update, "Leave now", and residents had both.

**Cause.** Only a memo joined a file to its thread. A restored app gets its alerts back from the network, but not its memos.

**Fix.** An alert that a CAP file made carries digests of that message: its name, its first and last references, its places and its words, with its date. Revisions inherit them. Before it reads a file, the app makes up a record for each
message that only an alert remembers (`engine/cap/sources.rs`), so updates, cancellations, repeats and late older files act as they would have.

**What was rejected.** A caution, which would have left two orders in force. And taking over any alert that no memo names, which may be of another incident.

**Tests.** `an_alerter_who_has_forgotten_its_files_still_updates_and_cancels_their_alerts` in the engine's `cap_incidents.rs`, and the script.

**Cost.** About 50 bytes of each such alert. An alert that 0.3.0 issued carries no digests.

**A second fix.** An alert doesn't carry its outline, so after a restore a partial cancellation lifted it at every gateway that it drew. Such a warning is now taken to cover all the ground near its gateways, and the command asks for its file. Opening that again gives the outline back.
Carrying the outline was rejected, as a detailed one is many times the alert's size on the air. So until that file is opened, a gateway at the warning's edge stays warned after a cancellation that follows the edge with another outline.
The tests are `a_gateway_beside_what_stays_warned_keeps_its_warning_after_a_restore` and the one after it.
