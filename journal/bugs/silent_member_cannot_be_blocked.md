# A member who had not written could not be blocked

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** `trust` said that Eve was not a contact.

**Cause.** A block needs a conversation, and none had begun.

**Fix.** Setting the trust of a fellow member begins one, as a stranger's.

**Tests.** `a_member_who_has_not_written_can_be_blocked`, in `crates/resident/engine/tests/people`.
