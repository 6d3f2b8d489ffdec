# From a captured gateway, a former dispatcher's key could close any call in two steps

Found by a model, by reading the rule for late closes. It was shown on the value alone, as it takes a changed gateway.

**Cause.** Another gateway's word of her take was believed as harmless, since such a take counts as none. She then *held* the word, and a holder's close is believed.

**Fix.** From afar her key can give an open word no holder.

**Test.** `from_afar_an_unlisted_key_cannot_take_a_word_so_as_to_close_it` in `common/calls/tests/joins.rs`.

**Cost.** If her take and her close both arrive after the plan that drops her, the close is [not believed](close_heard_after_leaving.md), even if they come apart. A gateway that has yet to get a call still trusts its first copy.
