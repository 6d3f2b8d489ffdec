# A name with another accent reached the wrong person

**Found by** the tester `reports`, a model.

**How it showed.** `send --to Hưng`, who was no contact, was delivered to Hùng.

**Cause.** Names were looked up by their skeleton, which drops accents and maps look-alike letters. That is right for warning of an impostor, and wrong for choosing a recipient. Desks were looked up the same way.

**Fix.** A name must be spelt as the contact's or desk's is, apart from letter case, spacing and Unicode's ways of writing one letter. The error names a contact who only looks alike. Searches and the warning still use the looser rules.

**Test.** `a_name_with_other_accents_is_another_name`, in `crates/resident/desktop/tests/app/identity.rs`.

**Cost.** `--to Jose` no longer finds José.
