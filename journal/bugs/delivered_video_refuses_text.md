# A delivered video had its sender's next text refused

**Found by** the tester `ledger`, a model.

**How it showed.** Ana's video of 7 MB was saved at a gateway of 16 MiB, and her app closed. Ben's receipt waited for her there. When she attached, a text that she had written meanwhile was refused for want of room. A moment later the store held 243 B.

**Cause.** An app asks admission for its outbox as it attaches, before it has read its receipts. The node counted the copy that it kept for repair against her share. The app's link had the same mistake: a request passed a `Release` that had been queued before it, so a video that was cancelled offline counted too.

**Fix.** For an attachment's first 30 s, while anything but files waits at the node for that mailbox, a sender's own bundles are no reason to refuse her. If they were not settled after all, the envelope waits in her app like any that was admitted and then finds no room. On the link, a `Release` keeps its place unless a submission, or 64 packets, wait ahead of it.

**Tests.** `a_video_whose_receipt_waits_has_no_text_refused` in `node/core/tests/node/large_files.rs`, `a_request_does_not_pass_the_release_that_makes_room_for_it` in `common/applink/tests/link.rs`, and the script of this name.

**Rejected.** Holding back the answer until the receipts are read. Answers come in order, so an emergency would wait behind it. For files that [was built after all](receipt_admits_video.md).

**Cost.** A sender who really is over her share, and has mail waiting, may see a message wait that would have been refused. An emergency may wait behind about a kilobyte of releases.
