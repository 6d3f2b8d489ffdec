# A text from before a block waited for a timer after its reader's restore

**Found by** a tester, which is a model, on real processes. [The earlier fix](restore_in_block_stops_mail.md) had cured only later texts.

**How it showed.** Ana wrote to Ben, and blocked him. He was restored, she unblocked him, and he wrote. Her text still took a minute to open.

**Cause.** His offer in the block had ended her ratchet, and his message brought an offer of hers only if she had one.

**Fix.** It also brings one if an unconfirmed message was sealed under a ratchet.

**Test.** The script of this name.
