# Notes filled every call of a short window

**Found by** the tester `ledger`, a model.

**How it showed.** With 600 residents away from home, only 3 of 60 texts crossed at each call of a satellite link, for ever.

**Cause.** Two nodes whose digests differed sent each other every note, from the first, at each session. News went ahead of all texts.

**Fix.** Nodes whose digests differ compare them in 256 parts, and send only those that differ, so each call adds to the last. And news has only a quarter of a link while texts or receipts wait. At first files had that share too, which made [an export](export_over_slow_link.md) beside a photo take twice as long.

**Tests.** `one_move_during_a_cut_does_not_send_every_note_again` in `node/core/tests/node/slow.rs`, `news_leaves_most_of_a_link_to_mail_and_takes_all_that_mail_leaves` in `carriers/stream`, and the script of this name.

**Cost.** One more round trip, and up to 2.3 kB, before notes start. One new message, within this release's wire version.
