# Messages were called missing that were on their way, or had come

With `old_backup_phantom_gap`.

**Found by** the testers `clients` and `record`, both models.

**How it showed.** A photo was going up when its app closed. Four days later it went with a whole lifetime, but a text that overtook it marked its place missing. And after a four-day-old backup was restored, the recipient
was told of three missing texts, all of which he had.

**Cause.** Both come from closed time that is found out only at the next attachment. It doesn't count against a message that no node has saved, but what later messages say of that one's expiry was not moved with it. And a restore seals its unsettled
messages anew before any gateway has spoken. Those then expired unsent, and their new numbers were a gap.

**Fix.** Each attachment brings the gaps' expiry up to that of the unsaved messages. If a message that a restore sealed anew expires before the app has attached, the rest are numbered again in a fresh series, with no further notice.

**Cost.** Those are sealed twice.

**Tests.** `a_message_that_was_spared_the_days_of_a_closed_app_is_awaited_as_long` and `what_has_expired_in_an_old_backup_leaves_no_gap`, in the client's `wrong_clocks.rs`.
