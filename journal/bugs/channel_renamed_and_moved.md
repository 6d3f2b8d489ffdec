# Removing one channel and renaming the next parted its members

Found by the tester `steward`, a model.

**How it showed.** One node changed over after 15 s and its neighbour after 5 minutes, and an emergency waited in between.

**Cause.** `same_channel` took a channel with a new name for whichever had been in its place.

**Fix.** Channels with new names are paired by the members that they share, and only then by place. Each is used once, as links are.

**Test.** `a_channel_that_is_renamed_and_moved_is_known_by_its_members` in `crates/common/region/tests/likeness.rs`, and the script.
