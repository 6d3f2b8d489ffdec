# A colleague's cancellation for one named place ended all

**Found by** a tester, which is a model, on real processes.

**How it showed.** A warning named two places. Another alerter opened a Cancel for one, and everyone was told that it was over.

**Cause.** Only the app that had read the warning's file knew its names.

**Fix.** A dossier has a short digest of each code and name. With none, as in an alert of 0.5.0, the Cancel must have exactly the warning's.

**Tests.** `a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order` in the engine's `tests/alerts/cap_intents.rs`, and the script of this name. Both failed without the fix. `a_cancellation_for_one_zone_leaves_a_warning_that_release_0_5_issued` has the case with no dossier.

**Cost.** See [the decision](../zones-in-incidents.md).
