# Two alerts go wrong in trials with wrong clocks

**Open. No fix has been tried,** for lack of time.

**Found** by the fault simulator, with `--with clocks,callers,disks`. Both trials are saved, shrunk, in `tests/late`.

**Seed 44001197.** A gateway's disk hangs, so an alert spreads from it unsaved. Its alerter, whose clock has gone 90 s slow, moves to another gateway. The app signs the alert again with that one's date, and residents get the same words as an update.
A reader could pass over an update that changes nothing, but an alerter may send one on purpose, so the new signing would need a mark. The test is `known_issue_an_alert_that_has_spread_unsaved_comes_once_though_it_is_dated_again`.

**Seed 44001065.** The alerter is four days slow, at a radio node that is 54 years slow. A resident at another node never sees the alert. It looks like [issuer_and_gateway_slow](issuer_and_gateway_slow.md), but the other nodes' clocks are right,
and we did not trace why they don't help. The test is `known_issue_an_alert_is_seen_although_its_signer_and_their_radio_node_are_slow`.
