# Two cancellations that named all zones ended nothing

**Found by** a developer, which is a model, from the code.

**How it showed.** A warning named two zones, and the office cancelled it for each in turn. Both files were refused, and it stayed in force.

**Cause.** Each was compared with the warning by itself, and forgotten once it was refused.

**Fix.** The first is kept, and the warning ends once those that refer to it have named all its zones.

**Tests.** `a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order` in the engine's `tests/alerts/cap_intents.rs`, and the script of this name. Both failed without the fix.

**Cost.** See [the decision](../zones-in-incidents.md).
