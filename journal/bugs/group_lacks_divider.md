# A group lacked the divider between two lives of a member

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Two posts stood in the wrong order with no sign of it.

**Cause.** A group got only the markers with a lower position than a post, and the divider is made after the post.

**Fix.** A divider is shared at once with each group that its sender has posted to.

**Tests.** `a_group_has_the_divider_between_two_lives_of_a_member`, in `crates/resident/engine/tests/people`.
