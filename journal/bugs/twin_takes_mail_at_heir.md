# An heir deleted mail on the word of a twin

Found by the tester `core`, a model. `twin_drops_train_at_heir`, which `leads` found, is the same bug.

**How it showed.** Two residents shared a home and a hint. With the home dead, its heir knew only one of them, and handed her the other's text. She could not check so old a number, answered `Stale`, and the heir deleted it. For a train, ten earlier texts were enough.

**Cause.** `Stale` counted as `Taken`. And `Taken` is itself no proof at an heir, which doesn't know the residents who have never moved: an app that says it of everything had the same effect.

**Fix.** For a message, `Stale` now counts as `NotMine`, so the bundle stays. It still ends a receipt, which is made again if it was needed.
A message that is taken while its home is away is *set aside* (`apps/aside.rs`). It goes to a second claimant as soon as one is heard of, and to the home once IP reaches that.

**Considered.** Keeping all that until it expires. An heir would then fill with delivered photos and refuse texts, in just the emergency that it is there for. So what is aside gives way, oldest first, when the store is a quarter full.
No node can check a claim to an envelope, as that would take a mark by which nodes could tell recipients apart, in bytes that the radios can't spare.

A twin whose app lies is [another bug](lying_twin.md).

**Test.** `mailboxes::nothing_that_a_twin_says_at_an_heir_or_a_shelter_destroys_a_message` and `mailboxes::what_an_heir_sets_aside_gives_way_to_other_mail` in `harbor-node`, and both scripts.

**Cost.** When a home returns, what was delivered in its absence is delivered once more, in the lane of repairs. A duplicate train that no longer opens waits until it expires. `storm` with seed 1 on `sx1262` leaves about 4,000 such bundles over its 750 nodes.
