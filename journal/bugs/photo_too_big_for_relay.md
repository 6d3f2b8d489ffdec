# A photo was offered for ever to a relay that could not hold it

Found by the tester `core`, a model.

**How it showed.** The shortest way led through a relay with a store of 4 MiB. A 5 MB photo was saved, and offered to it until it expired, while a second relay had room.

**Cause.** The route search knew the largest bundle of each link and channel, and not of each node.

**Fix.** A way leads through a node only if the bundle is at most 85% of its `storage_mib`. With no such way, admission refuses the file and names the size that would go.

**Test.** `paths::a_photo_goes_round_a_relay_that_could_never_hold_it_or_is_refused` in `harbor-node`, and the script of this name.

A relay that is large enough, and is full, is [another bug](photo_waits_for_full_relay.md).

**Cost.** One more search for each size of store under 10 MiB.
