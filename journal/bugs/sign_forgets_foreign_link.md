# `sign` forgot which links go through another make of node

Found by the model that listed the project's promises, as two pages that disagree.

**How it showed.** The manual sent lasting settings to the region file, which has no key for `foreign`. Each `sign` wrote `node.toml` without it, and put the far end's address in place of the relay's. A node that was installed from that folder, or started in it, then had no link.

**Cause.** `sign` kept only `data` from the earlier file.

**Fix.** It also keeps each `foreign` link that the node still has, with its `dial` address. The first form of this went by the link's name, and a tester, which is a model, found that a renamed link still lost it. It now follows a link as nodes do. A key in the region file would have changed the plan's format for something that only the link's two ends need.

**Test.** `signing_keeps_the_relay_of_a_foreign_link_until_the_link_goes` in `crates/harbor/tests/undoing.rs`.

**Cost.** None. A Pi's kit still replaces a `foreign` that was set only on the Pi, so it belongs in the operator's folder.
