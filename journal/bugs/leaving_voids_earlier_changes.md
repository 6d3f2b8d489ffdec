# A member's leaving voided his earlier changes

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben added Cai, renamed the group and left. Ana's gateway gave her the leaving first, and Cai was put out for good.

**Cause.** An app takes a change only from a present member.

**Fix.** The word that someone leaves repeats each change of hers that its reader has not confirmed.

**Not chosen.** Taking a former member's change if its position is before his leaving. He could keep a position free, and fill it with any change long after.

**Tests.** `a_members_changes_hold_though_his_leaving_overtakes_them`, in `crates/resident/engine/tests/people`.
