# An app that was put back got no mail in another county

**Found by** the fault simulator, with seed 811056 and borders.

**How it showed.** A text waited until it expired at a shelter that its reader had left, while she was attached in the next county.

**Cause.** Her clock had been a year fast, and her app was then put back unnoticed. So her keeper had a note from the forgotten life with a higher stamp than any new one. Within a county the keeper shows the shelter that note, and the app outbids it. Abroad it says only that she has gone, as a former host must not learn where she is. The shelter ignored that while she was attached.

**Fix.** The shelter now tells her app, by a word of its own note. The app signs again, once, above any clock's stamp in its own era. Apps of 0.5.0 ignore the word.

**What was rejected.** Sending the later note would tell anyone with an old proof where she is. Sending its stamp, or having the app climb an era, would let a county between displace her app with a forged reply, and an old phone take the identity from a new one.

**Test.** `mail_follows_an_app_abroad_whose_forgotten_life_had_a_faster_clock`, which failed without the fix.

**Cost.** A forged reply can make an app attach again once. Its stamps then look like those of a fast clock.

**A later era.** That first fix left a forgotten life whose notes were in a later era, as after two unnoticed restores of one backup. The keeper now seals such a stamp under her pass, in 16 more bytes of its reply. Her host can neither read nor forge that, and it opens only for the note that it answers. Her app then acts as it would at home: it outbids the stamp, and steps back if another device answers. `mail_follows_an_app_abroad_that_is_put_back_to_an_earlier_era` failed without this.

**What is left.** It needs a pass that her keeper still honours. So it doesn't help while her keeper is an heir abroad, or if her county has lost a key since she was last there.
