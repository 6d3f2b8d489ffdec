# An app stayed at a gateway whose only link came tomorrow

**Found by** the tester `apps`, a model.

**How it showed.** A home lost its working link, and had a satellite pass in 20 hours. The app stayed there with its call, though a gateway with a staffed desk was in reach.

**Cause.** Any way at all counted as reaching a place, however long its wait.

**Fix.** Where the plan has windows, a wait of over 5 minutes counts as a fifth of reaching it, and one of over 2 hours as a tenth. The app then looks at other gateways. It doesn't count as nothing, because an app can't tell a window from a busy radio, which is still better than a gateway with no way out.

**Test.** `a_gateway_that_reaches_the_others_only_tomorrow_is_cut_off`, in `crates/resident/engine/src/engine/network.rs`, and the script of this name.

**Cost.** In a region with windows, an app behind a very busy radio also looks at the other gateways in its reach every 10 minutes, and each move costs a note.
