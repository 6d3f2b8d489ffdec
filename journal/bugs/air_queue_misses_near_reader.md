# Mail waited for the radio although a link led to its reader

**Found by** the fault simulator's check of waits, in about one seed of 60 from 700000.

**How it showed.** A text or a receipt waited up to an hour for the air to its reader's home, while she was attached one link away, or at that very node.

**Cause.** A spare went only at two moments: when the message was submitted, and when word of her move came. Mail that arrived later got none, and nor did mail whose node had a failing disk or no link to her just then.

**Fix.** The node at which a bundle takes the air looks for such a reader when it queues the bundle, and again after each change of routes, until a spare has gone (`passes_claimant`).

**Test.** `mail_that_waits_for_the_air_reaches_a_reader_whom_a_link_reaches`. Of 20 seeds that had failed that check, 16 then passed.

**Cost.** One more copy by IP, again after each restart. The bundle itself still takes the air to her keeper, unless it is released first.
