# A group's list marked a member as a walk-up for good

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** As [card_marks_contact_walk_up](card_marks_contact_walk_up.md), with no act of the resident's.

**Cause.** The conversation was begun with the list's mark.

**Fix.** That mark is another's word, so the app asks him once he has answered. The group then goes by his answer, and not by its list.

**Tests.** `a_lists_walk_up_mark_lasts_only_until_he_answers`, in `crates/resident/engine/tests/people`.
