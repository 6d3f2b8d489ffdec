# Mail waited where its reader was last seen, in the other part of her county

**Found by** the fault simulator's kind `splits`, with seed 301405.

**How it showed.** An emergency was never shown, though its reader was at her home and a neighbour joined the two parts.

**Cause.** Her sender's app had last seen her at his own node, which had heard nothing of her going home. That node had no route to her home, so it was her keeper too, and kept the message for her. Spares went round only for mail whose target had no route, and repair sends nothing while a message waits at its origin.

**Fix.** Any message that waits at its origin while its home has no route makes the usual rounds (`border/rounds.rs`). One that is there on a hint makes the first at once, unless she is attached.

**Tests.** The trial in `mail_leaves_the_part_of_a_county_where_its_reader_was_last_seen`, which failed without the fix, and `mail_goes_round_to_one_who_has_gone_home_from_the_part_where_she_was_last_seen`.

**Cost.** Spares for mail to a visitor whose app is only closed, while her home has no route and a neighbour may lead there.
