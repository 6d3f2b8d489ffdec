# A cancelled upload had texts refused at an empty gateway

**Found by** the tester `ledger`, a model.

**How it showed.** Ana began to send 7 MB to an empty gateway of 16 MiB, and cancelled it. Her second and third texts were refused for want of room, while the store held 277 B. The same happened while the upload was still going.

**Cause.** A request counted all that its app had leave for, and nothing but a submission or 60 s ended a leave. A request that was asked again was counted twice.

**Fix.** A file's leave counts only against other files. An app that gives up a file which no node has saved says `Forgo`, which ends the leave, so the next file is not refused either. A repeated request replaces its leave.

**Tests.** `an_upload_has_no_text_refused_and_once_it_is_cancelled_no_file` in `node/core/tests/node/large_files.rs`, `a_file_that_is_cancelled_on_its_way_up_gives_back_its_leave` in `resident/client/tests/client/releases.rs`, and the script of this name.

**Rejected.** Ending the leave at `Release`. That names an envelope, which the node has never seen.

**Cost.** One more kind of packet on the app's link.
