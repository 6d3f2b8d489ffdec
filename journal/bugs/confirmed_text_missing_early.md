# A restored recipient called confirmed texts missing when a brief one expired

**Found by** fault seed 32 of `--with restores`, and traced by a model. **It is fixed, except after a cancellation.**

**How it showed.** Five texts with three days to live were marked missing after six minutes.

**Cause.** A message says when all before it expire. Its sender forgot that time once all had receipts, as no gap could then stand for them. But a recipient who goes back to a backup has gaps for what they had confirmed.
The next message lived for 300 s and said nothing, so those gaps took its own expiry. One told restore is enough. The apps give every message the same lifetime, so only the lab and the client's other callers could meet this.

**Fix.** The sender keeps that time for the whole series, and states it when it is no earlier than the new message's expiry. Messages of one lifetime are as long as before.

**Cost.** A brief message that follows a longer-lived one takes a few more bytes. If it is lost, its gap is pending until the earlier one's expiry, as it already was while that had no receipt.

**Left.** After a cancellation the next message says not to wait for anything that is settled. A gap has one time, so a restored recipient's confirmed texts turn missing with the cancelled one. To cover them would keep a cancelled text's gap pending for three days in every conversation,
and to tell the two apart takes a new field in the envelope. The test is `known_issue_a_text_that_a_restored_recipient_had_confirmed_is_not_missing_with_a_cancelled_one`.

**Tests.** `a_text_that_a_restored_recipient_had_confirmed_is_not_missing_as_soon_as_a_brief_one_expires` in the client's `gap_times.rs`. The trial is saved in `tests/stranded`.
