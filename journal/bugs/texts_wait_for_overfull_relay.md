# Texts waited for a relay that was over its quota, beside an open link

**Found by** the fault simulator's check of waits, with seed 700261.

**How it showed.** A text waited for 20 minutes, until the relay's own residents came for their mail. A Wi-Fi link led straight to its reader all that time.

**Cause.** A plan had halved the quota of a relay that was 80% full, so it refused even what would leave at once. Only a shortage of room for files was told to other nodes, and the relay stayed the cheapest way for texts.

**Fix.** A node that has had no room for passing texts for 20 s calls its links unstable. Nodes of 0.5.0 know that word, and price it alike.

**What failed.** At first that word gave way to the one that fiber has outlived a cut, as the word for files does. The trial has a cut, so nothing changed.

**What was rejected.** A price for texts on the word for files. A text's cost has no time for sending, so a relay that was short of room only for files would have put texts on a link of 9,600 bit/s.

**Tests.** `a_text_goes_round_a_relay_for_as_long_as_that_holds_more_than_its_quota` in `crates/node/core`, and the trial in `no_mail_waits_beside_its_links_for_a_relay_that_is_over_its_quota`.

**Cost.** While a relay refuses texts too, files leave it out only for a path that is under 2 s longer. Texts don't take the air to avoid it.
