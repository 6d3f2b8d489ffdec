# A backup without files left a delivered video on her share

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** She saved a video, backed up without files and restored. Her texts were refused after its delivery.

**Cause.** The restored app had forgotten the bundle, as in [the older backup](restored_sender_keeps_share.md).

**Fix.** It is the same.

**Test.** `a_video_that_its_senders_app_has_forgotten_frees_her_share_once_it_is_taken` in `crates/node/core/tests/node/mirrors/accounts.rs`.
