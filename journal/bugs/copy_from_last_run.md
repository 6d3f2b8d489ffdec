# A text was "Delivered" and never shown after a folder was put back unnoticed

**Found by** a tester, a model, in the fix of [copied_app_folder](copied_app_folder.md).

**How it showed.** Ana sent "ok", put back a copy that her app could not notice, and sent "ok" again. Ben had it once, and she read "Delivered". A draft of such a copy could also be shown twice.

**Cause.** Sealing has no nonce, to save air. The same words at the same number made the same envelope if the time of writing was the same too: the same second, the same 20 minutes by radio, or any time on a clock that no gateway bears out.

**Fix.** It needs no noticing. Every start from stored records may be from a copy, so messages carry a salt of 3 bytes until one that was written in this run has had a receipt, and the app has been attached for 20 minutes.
A number that is used twice then gets no receipt, and the next handshake seals the message anew. The salt is a keyed hash of the draft's id, and every draft that has waited a second has a long one, by which its recipient knows it again: see [copied_draft_shown_twice](copied_draft_shown_twice.md).

**Not chosen.** A salt on every message, which costs a train 5 bytes a text where it now costs 1. A new series at each start, which costs 85 bytes a message and the ratchet. A finer time of writing, which rests on a clock.

**Cost.** 4 or 5 bytes on a salted message, which on a phone is most of them. The lab's apps run from their first start, so its figures don't show that. Envelope 4 has a new prefix. One clash in 16 million remains.

**Tests.** `the_same_words_at_the_same_place_are_a_new_message_after_an_untold_restore`, `a_copy_of_an_app_that_has_long_been_running_swallows_no_text` and `a_draft_that_both_lives_of_an_app_send_is_shown_once`, in the client's `restore.rs`, the seeded `every_text_that_any_life_of_an_app_calls_delivered_is_shown_though_all_have_the_same_words` in its `series.rs`, and the script of this name.

**Since then** a [branch](forgotten_text_overtaken.md) has taken the short salt's place, for the whole run.
A count of runs that the app leaves with its node would find some such restores in time, but not one to a copy of the last run, nor at another node, and would cost the node a write at every start of every app. It was not built.

The script first reached its fault only if both texts fell in one second. Its gateway's clock is now off, so that neither has a date, and it asserts that the copy went unnoticed. A right clock is covered by the second of the tests above, where it needs no race.
