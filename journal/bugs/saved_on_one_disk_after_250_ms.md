# Just after a cut, "Saved" meant one disk

**Found by** a model that read the docs' limits.

**Cause.** A cut takes seconds to show, and "Saved" waits only 250 ms. No other holder got the text until the mirror had been silent for 2 s.

**Fix.** A text whose mirror hasn't answered in 125 ms goes to the second folder too. A later fix also sends it by each other link that leads to a holder, as a gateway in a ring still lost its texts beside a neighbour with room. The first node that has it on its disk keeps it, and the others drop theirs.

**Cost.** On a slow link, each text that waits is also written to the second folder. Where a quick mirror takes over 125 ms, as under load, each crosses up to three more links. A mirror whose way is slow by the plan brings no such copies, as they would double what slow links carry.

**Tests.** `a_text_that_is_saved_just_after_an_unnoticed_cut_is_in_the_second_folder` and `a_text_that_is_saved_just_after_an_unnoticed_cut_is_at_the_node_that_another_link_reaches`, which lost all ten texts before.

## What is left, and why no program can cure it

The gateway has no radio and no other app attached. Its only link is cut, the text is written, and then the whole machine goes. `a_text_that_is_saved_just_after_an_unnoticed_cut_is_said_to_be_on_one_machine` has that case, in which [the app now says so](../saved-says-where.md).

No bit leaves the gateway between the writing and the loss. So all that survives is the same as if the text had never been written, whatever the program does, and only the word "Saved" is left to choose.
Withholding it until the cut is noticed would pass that test, whose sender leaves after half a second, and would save no text: a few seconds later the node knows that it is alone, says "Saved" with one machine, and can be lost in the same way.
Withholding it for as long as a node is alone would end "Saved" at every gateway that an outage has cut off, which the first promise requires. That promise asks for a second node only where a link reaches one, and here none does.
