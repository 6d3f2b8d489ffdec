# One waiting receipt had a video refused at an empty gateway

Found by the tester `third`, a model.

**How it showed.** A gateway of 16 MiB held 460 B, and refused a video of 7 MB for lack of room, with a retry in five minutes. 85cb530 does so too.

**Cause.** `is_fair` let a file exceed a share only if its sender held nothing at all there. It judges mailboxes too, so one waiting text also kept a video out of its recipient's gateway.

**Fix.** Beside a file, under 1% of the quota counts as nothing.

**Tests.** The script, and `a_receipt_and_a_text_that_wait_keep_no_video_from_either_gateway` in `node/core/tests/node/large_files.rs`.

**Cost.** One sender or mailbox may hold that 1% more, within bulk's 55%.
