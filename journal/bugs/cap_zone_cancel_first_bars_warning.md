# A cancellation for one zone barred its warning

**Found by** a tester, which is a model, on real processes.

**How it showed.** A Cancel for one of two zones was opened first. The warning was then refused as replaced, and nobody was warned.

**Cause.** Zones were compared only by a guard on the Cancel's own steps. To the incident's rules, any Cancel that drew nothing ended all.

**Fix.** Those rules compare the zones, so the order doesn't matter.

**Tests.** `a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order` in the engine's `tests/alerts/cap_intents.rs`, and the script of this name. Both failed without the fix.

**Cost.** See [the decision](../zones-in-incidents.md).
