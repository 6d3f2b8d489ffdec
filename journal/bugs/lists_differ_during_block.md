# Lists differ during a block

**Found by** the client's random trials, in which one of six apps has blocked two others. A model traced them. It is fixed in part.

**How it shows.** In 16 of 3,000 trials with no further post, two members' lists differed until the block ended.

**Fixed.** In four, a newcomer kept the blocker marked as unaware of her. The blocker had denied her, and then heard of her addition from a blocked member, on whose word she says nothing.
A member who is denied now sends that member her list once, after the wait that a probe has. The blocker answers that as she does any word of hers. The test is `no_member_stays_marked_as_unaware_because_she_has_blocked_another`. It costs one list for each denial that stands.

**Left.** Twelve trials, and in each only the blocker and someone whom she has blocked are wrong about each other.

| trials | what he lacks | why |
| --- | --- | --- |
| 8 | That she doesn't list him | Only she can say so |
| 3 | A newcomer whose addition crossed his own removal of her adder, and which only the blocker took | See below |
| 1 | Two whom she added before she had heard of him | A signature on each addition would let them show it to him. It would also let them prove it to outsiders |

**Why the second has no cure that keeps the block's secret.** Cai adds Dee as Ben removes Cai. In one story Ana takes the addition first. In the other she takes the removal first, and Dee's changed app says what it would in the first. Cai's signature is the same in both.
Ben must list Dee in the first story, and must not in the second, or anyone who is removed could plant a member. Only something that Ana's app makes after his removal tells them apart, and it would show him that her app has run. An earlier note here said that signed additions would cure these three, and they would not.

**What he is told.** The newcomer sends her list to whoever denies her. His app then probes every member, and names her as someone whom the list may lack until each has confirmed a word. The blocker's app does nothing new. That covers all four trials in which she lists him. In the other eight, each of his posts says that she has not confirmed it. A token from the blocker, which the newcomer would fetch and show him, would be deniable, but he could then make the blocker's app prove that it runs.

**Tests.** `a_blocked_member_is_told_of_everyone_whom_his_posts_miss` and `a_claim_to_be_a_member_is_shown_only_while_some_member_is_silent`.
