# A text from a block is shown if the answer about its sender's clock is held up

**Open. No fix has been tried.**

**Found by** the tester `restore`, a model, in the fix of [blocked_text_held_up](blocked_text_held_up.md).

**How it shows.** Every clock is right. Ben's answer lies for ten minutes on a gateway that is off, and Ana is then shown his text from the block.

**Cause.** The nodes count none of that time, so his clock looks slow, and that verdict is final.

**To try.** Ask again if the answer's clock lies between the question and now. The script would still fail, as his app is closed while the gateway restarts, and so [vouches for nothing](corrected_sender_loses_held_text.md).

**Test.** The script of this name.
