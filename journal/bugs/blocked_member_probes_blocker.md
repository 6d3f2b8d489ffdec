# A blocked member can learn that his blocker took his change

**Open.** It was listed by the models that wrote groups.

**How it shows.** With a changed app, Ben tells only Ana that he has added Dee. After Ana's next post, the other members learn of Dee from her, and he learns of Dee from them.

**Why it has no cure that keeps her posts right.** In one story Ben has told everyone, and his word to Cai is held up or lost. In the other he has told only Ana. She gets the same word in both, and so does the same.
If she takes it, her next post goes to Dee, who may be Ben under another key and so tells him, whatever the lists do. If she doesn't, then in the first story her post misses a member, or goes to one whom he has removed. [That was the earlier bug.](../groups.md#a-blocked-member)

She could hold Dee's copy until another member bears the change out. But that member may be gone for good, or there may be none, and a removal can't wait.

**What he learns.** That her app ran between his change and her post. Her post shows any other member as much.

**Test.** `known_issue_a_blocked_member_cannot_learn_that_his_blocker_took_a_change`.
