# Members who were named with keys could not be removed

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Two members were each named with the other's key, and every removal was refused as ambiguous.

**Cause.** `find_member` gave a name the same rank as a key, as in [group_named_by_key_takes_posts](group_named_by_key_takes_posts.md).

**Fix.** A key or a card comes first, then the resident's own name for a contact, and only then a name that a member chose.

**Tests.** `members_who_are_named_with_keys_or_like_contacts_prevent_no_removal`, in `crates/resident/engine/tests/people`.
