# An old offer deleted the key that was in use

**Found by** the tester `record`, a model.

**How it showed.** Ana's clock was three days fast when she set her app up. Later two of her offers reached Ben out of order, and he could not read her next saved text.

**Cause.** Offers are stamped with the app's steady time, which begins at the wall clock's and so stayed three days ahead. A recipient took any stamp more than a day ahead for a wrong clock's, and then
let a lower one pass as newer. Answering an offer deletes the ratchets that were offered since the one that it names.

**Fix.** No clock judges a stamp. A lower one never touches a key, and earns an `Overtaken` in place of an answer. Its sender ignores that, unless it is still waiting for that very answer. Then it has gone
back in time, and begins a new series. The old rule was meant for that case, and missed it whenever the forgotten stamps were not in the future.

**Cost.** About 40 B for each offer that comes out of order.

**Tests.** `an_offer_that_was_overtaken_deletes_no_key` and `an_app_whose_offers_have_gone_back_in_time_is_still_answered`, in the client's `series.rs`.
