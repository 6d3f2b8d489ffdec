# A cancellation for one named place ended the warning in all

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A warning named two places with no codes, and a cancellation named one. The same happened with codes for a warning that 0.5.0 had issued.

**Cause.** [The first fix](cap_cancel_for_named_zone_ends_all.md) compared only codes, and took an older record's lack of them for an empty list.

**Fix.** A cancellation that has only some of the warning's names is refused too. An older record is judged by its digest, as a colleague's alert is.

**Tests.** The script of this name, and `a_cancellation_for_one_zone_leaves_a_warning_that_release_0_5_issued` in the engine's `tests/alerts/cap_intents.rs`.

**Cost.** Names are free text, so an app that never read the warning's file can't judge by them, and cancels all.

That fix has since given way to [a rule of the incident](../zones-in-incidents.md).
