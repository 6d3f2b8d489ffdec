# Send again sent a post twice after a kill

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Members read the post twice for 8 of 15 kills.

**Cause.** The new post and the note that it had been sent were separate commits, and each try took a fresh label.

**Fix.** A member who has a copy in any later post of that chain of labels is not owed another.

**Tests.** `a_post_goes_again_once_though_the_app_dies_before_it_has_noted_that`, in `crates/resident/engine/tests/people`.
