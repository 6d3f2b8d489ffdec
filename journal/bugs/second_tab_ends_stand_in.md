# A second tab ended a full phone's temporary identity

Found by the tester `third-look`, a model.

**How it showed.** Ana scanned the poster again while she waited for the desk. Neither tab then showed the take or the reply. 85cb530 has no temporary identity.

**Cause.** A tab ends its engine when a newer one starts, to give up the store. That identity has no store, and lives only in its engine.

**Fix.** An engine that stores nothing gives way to no tab, and outlasts a freeze.

**Test.** The script of this name.
