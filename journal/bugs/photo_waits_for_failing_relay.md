# A photo was offered again and again to a read-only relay

**Found by** the tester `ledger`, a model.

**How it showed.** Texts went round a failing relay by a slower one. A 3 MB photo never did.

**Cause.** A failing node added a fixed 2 s to each of its links, and a photo's cost includes its sending time.

**Fix.** That of [read_only_home_blocks_mail](read_only_home_blocks_mail.md): any way that works now beats one through a failing node.

**Tests.** `a_photo_goes_round_a_failing_relay_however_slow_the_other_way` in `node/core/tests/node/failing_disks.rs`, and the script of this name.

**Cost.** None of its own.
