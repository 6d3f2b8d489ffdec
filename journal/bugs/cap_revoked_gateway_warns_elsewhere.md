# An alert for a revoked gateway spread to the region, or was cancelled

Also `cap_update_cancels_for_evacuees`. Found by the tester `standby`, a model.

**How it showed.** Once an alert's only gateway was revoked, a Cancel for another shore sounded it on an isle that no file drew. An Update with the same outline told that gateway's evacuees that it was cancelled.

**Cause.** Areas were worked out over the homes that a newcomer may choose, which leave out revoked nodes. Residents keep those as their homes, and an empty list of nodes means the whole region.

**Fix.** Areas are drawn, named and listed over every node that isn't a relay, revoked or not. The page's form for an update offers the alert's own gateways too, which has no browser test.

**Tests.** `a_revoked_gateway_keeps_its_place_in_an_area` in the engine's `cap_incidents.rs`, and both scripts.

**Cost.** An area that holds every running gateway, but not a revoked one, is sent as a list of nodes.
