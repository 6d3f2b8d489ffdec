# An origin held a text while its recipient was attached

**Found by** a tester, a model, as a lead: 240 s, in a run with lost disks. That run was not kept, so this is one way to the same effect.

**How it showed.** A text waited at its recipient's home, which then lost its disk. She attached at the text's origin, and did not get it.

**Cause.** The origin's waits between repairs had doubled while she was away, up to 15 minutes, and her arrival did not shorten them.

**Fix.** When an origin hears of a recipient's arrival, and IP reaches both her and her home, the waits for a text or an emergency begin again at 20 s or 6 s.

**Test.** `a_text_that_its_home_has_lost_is_repaired_soon_after_its_recipient_is_heard_of` in `harbor-node`.

**Limit.** An arrival at home makes no note, so only the timer serves it. Files and the air keep their waits, as a needless copy is dear there.
