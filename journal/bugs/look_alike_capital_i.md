# "BiII" beside "Bill" got no warning

Found by the tester `pocket`, a model.

**How it showed.** A card whose name had two capital i's was added beside a contact with two l's.

**Cause.** Only Cyrillic and Greek letters counted as look-alikes.

**Fix.** I, l, 1 and | count as one shape, and so do O and 0.

**Rejected.** One key for each name, with those letters merged. As letter case doesn't count either, Mai would have become Mal. Two names are now compared letter by letter.

**Test.** `names_that_look_the_same_are_told` in `crates/resident/engine/src/words.rs`, and the script.
