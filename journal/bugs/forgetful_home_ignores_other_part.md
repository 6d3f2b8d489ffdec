# A home that had forgotten a resident ignored word of her from the other part of its county

**Found by** the fault simulator's kind `splits`, with seed 301582.

**How it showed.** Her mail lay at her home until it expired, while she was attached in the other part and a neighbour joined the two.

**Cause.** Damage to the home's disk had taken her record, and she never attached there again. Her shelter's proof came round every half hour. A move within a county is signed with no county's name, so a node takes such a proof from abroad only for someone whom it knows.

**Fix.** The proof of a stranger is kept as a sighting (`border/sightings.rs`). It earns her mail a spare to that part, until the node knows her. The home keeps its own copy.

**What was rejected.** Taking the proof into the directory. A neighbour could then replay another county's proof, and the wrong home that this records would bar that resident's true notes.

**Tests.** `a_home_that_has_forgotten_a_resident_sends_her_mail_to_the_other_part`, and the trial in `mail_follows_a_resident_to_the_other_part_of_her_county_after_many_faults`. Both failed without the fix.

**Cost.** A sighting takes 8 more bytes. It is lost at a restart, and comes again with the next refresh.
