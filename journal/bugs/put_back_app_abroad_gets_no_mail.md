# An app that was put back got no mail in another county

**Found by** the fault simulator, with seed 811056 and borders.

**How it showed.** A text waited until it expired at a shelter that its reader had left, while she was attached in the next county.

**Cause.** Her clock had been a year fast, and her app was then put back unnoticed. So her keeper had a note from the forgotten life with a higher stamp than any new one. Within a county the keeper shows the shelter that note, and the app outbids it. Abroad it says only that she has gone, as a former host must not learn where she is. The shelter ignored that while she was attached.

**Fix.** The shelter now tells her app, by a word of its own note. The app signs again, once, above any clock's stamp in its own era. Apps of 0.5.0 ignore the word.

**What was rejected.** Sending the later note would tell anyone with an old proof where she is. Sending its stamp, or having the app climb an era, would let a county between displace her app with a forged reply, and an old phone take the identity from a new one.

**Test.** `mail_follows_an_app_abroad_whose_forgotten_life_had_a_faster_clock`, which failed without the fix.

**Cost.** A forged reply can make an app attach again once. Its stamps then look like those of a fast clock.

**What is left.** A forgotten life whose notes were in a later era still outranks her, until she attaches in her own county. That takes two restores of one backup that the app is not told of, or a backup from before two take-overs. The keeper would have to seal the stamp for her app alone. `known_issue_mail_follows_an_app_abroad_that_is_put_back_to_an_earlier_era` shows it.
