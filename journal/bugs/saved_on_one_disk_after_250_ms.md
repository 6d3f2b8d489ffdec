# Just after a cut, "Saved" meant one disk

**Found by** a model that read the docs' limits.

**Cause.** A cut takes seconds to show, and "Saved" waits only 250 ms. The second folder got nothing until the mirror had been silent for 2 s.

**Fix.** A text whose mirror hasn't answered in 125 ms goes to the second folder too, until the mirror has it.

**Left.** With no second folder, or if the whole machine goes, nothing can cross the cut link. `known_issue_a_text_that_is_saved_just_after_an_unnoticed_cut_outlives_its_gateways_disk` has that case. It could pass only by withholding "Saved" beyond the promised 250 ms.

**Cost.** On a slow link, each text that waits is also written to the second folder.

**Test.** `a_text_that_is_saved_just_after_an_unnoticed_cut_is_in_the_second_folder`.
