# Saved photos kept a new one from leaving

**Found by** the tester `apps`, a model.

**How it showed.** Four saved photos waited for someone whose app was closed. On a Wi-Fi of 100 KB/s, a new one of 50 KB did not leave in three stays of 30 s.

**Cause.** A node may have lost its disk, so each attachment submitted the whole outbox again, oldest first, to a gateway that had it all.

**Fix.** For a file that has been saved, the app only asks whether this node has it. Those that it lacks go up one at a time, and only while no new file is waiting.

**Not chosen.** Only putting new files first. Every stay would still have held one of the gateway's turns for files, and in short stays the oldest would have kept the others from being repaired.

**Cost.** Two new packets on the app's link, and a round trip before each file that must go again. A new file that is sent meanwhile still waits for the one that is going up.

**Tests.** `saved_files_go_up_again_only_if_the_node_lacks_them_and_behind_any_new_one` in the client's `sending.rs`, `an_app_that_asks_is_told_whether_its_envelope_is_still_saved` in the node's `custody.rs`, and the script of this name.
