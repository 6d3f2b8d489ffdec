# A removal by someone who had been added again was dropped

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben added Cai again, and Cai removed Eve. Ana's app got the two in the other order, and sent Eve her next post.

**Cause.** A change was kept for later only if its author had never been listed. One from a former member could not be told from one made before her removal.

**Fix.** Someone who has been added again states her own turn in each change, and a change from a turn that is still to come is kept.

**Cost.** Such a member's changes are longer by her own entry, which is about 40 bytes and her name.

**Tests.** `a_removal_holds_that_overtakes_the_word_that_its_author_was_added_again`, in `crates/resident/engine/tests/people`.
