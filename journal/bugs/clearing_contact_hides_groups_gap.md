# Clearing a contact took a gap out of a group

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** The group's "never arrived" line went with the private conversation.

**Cause.** The two show one row, which `clear` vacated.

**Fix.** A shared marker stays, and is only hidden in the conversation that was cleared.

**Tests.** `clearing_a_private_conversation_leaves_a_groups_gap`, in `crates/resident/engine/tests/people`.
