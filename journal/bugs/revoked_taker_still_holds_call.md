# A revoked dispatcher still shared a call that two had taken

Found by a tester, which is a model.

**How it showed.** The other's list named both for good, and she could close the call only by taking it over.

**Cause.** An app told of a word's marks only when those or its stage changed. A plan can change who has it, and neither of those.

**Fix.** The app also stores whose takes it has told of. A line that is already wrong is put right at the first start.

**Tests.** The script, and `of_two_who_took_a_call_only_the_one_who_is_still_listed_has_it` in the engine's `calls`.
