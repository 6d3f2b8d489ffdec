# An alert for one gateway warned the whole region

Found by the tester `pocket`, a model.

**How it showed.** In a region whose file gives no places, `alert send --near north` sounded everywhere.

**Cause.** A named gateway became a point, and every gateway was at that point. A CAP file's parts were named in the same way.

**Fix.** With no distance, a name stands for that gateway alone. A distance is refused where no gateway has a place.

**Tests.** `an_alert_near_one_gateway_warns_no_other_in_a_plan_that_gives_no_places` in the engine's `alerts/main.rs`, and the script.
