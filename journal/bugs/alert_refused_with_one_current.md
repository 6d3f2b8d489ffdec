# Ended alerts filled the 16 places

Also `cancellation_pushed_out`. Found by `reports` and the testers `desk` and `calls`, which are models.

**How it showed.** With one notice in force and 15 cancelled, a tsunami warning was refused. Sixteen short alerts pushed out the cancellation of a long one, which an island then showed as current.

**Cause.** One number was both the limit on current alerts and the size of every ledger, and a full ledger let go of whatever was revised longest ago.

**Fix.** An app counts only alerts in force against the 16. A ledger holds 256 threads of a key, and lets go of the one whose time at the nodes ends first. That order still refuses every replay with no clock. A node that has no place for an alert declines it, where it said "saved". A link's summary now has pages.

**Test.** `only_alerts_in_force_count_against_the_limit` in the client's `alert_threads.rs`, and `short_alerts_never_displace_a_cancellation_that_is_still_needed` in `common/alert`.

**Cost.** A stolen key can make each node and app keep 2 MB, where it was 128 KB. A key that revises 256 threads within a week is refused new ones until the first is a week old.
