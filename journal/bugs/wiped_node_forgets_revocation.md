# A wiped node forgot a revocation

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway with no links lost its data folder. Its mail came back from the second folder, but it ran its older, installed plan, and sounded a revoked alerter's alert.

**Cause.** The newest plan was only in the data folder.

**Fix.** A node now has three more sources at its start.

- A copy beside the second folder, under the plan's serial, so that a backup which is copied over it only adds an older one.
- Any later plan in its log, which it used to take up after 15 s.
- Its neighbours on links, whom it asks before it listens to anyone. It asks at every start, as it can't tell an old card from a good one.

**Tests.** `a_node_starts_on_its_neighbours_later_plan_and_keeps_it_through_a_wipe_and_a_restore` in `harbor-daemon`, and the script. `an_older_plan_is_refused_also_after_a_restart` now deletes both copies where it plays a node that has none.

**What failed.** We first meant to hold mail back in the running node until each link had told its serial. A neighbour that is off never does, so most starts in a storm would have waited out the whole limit. A refused connection answers at once.

**Cost.** A start takes 2 s longer if a neighbour's address swallows packets, and up to 20 s more while a later plan comes. The plan takes up to twice its size more on disk.

**What is left.** A node that has lost both folders, and has only a radio or neighbours that dial it, runs its installed plan until the later one has come. It then [shuns a revoked neighbour at once](rebuilt_hub_trusts_revoked_node.md).
