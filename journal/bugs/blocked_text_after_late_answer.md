# A text from a block was shown if the answer about its sender's clock is held up

**Its own cause is mended. The script stays open for another, which has no fix.**

**Found by** the tester `restore`, a model, in the fix of [blocked_text_held_up](blocked_text_held_up.md).

**How it shows.** Every clock is right. Ben's answer lies for ten minutes on a gateway that is off, and Ana is then shown his text from the block.

**Cause.** The nodes count none of that time, so his clock looks slow, and that verdict is final.

**Fix.** An answer no longer says right or wrong, but how far behind that clock can be: all that the nodes' count leaves unexplained. A text is discarded if it is from the block even on a clock that slow, and shown otherwise.
That also keeps away the older texts of a sender whose clock really is slow. An answer that has taken over 8 hours proves only a clock that agrees, since its delay could hide one so fast that its dates come round.

**Not chosen.** Asking again. That costs air, holds the text longer, and the next answer can be held up too.

**Cost.** A field in a block's record.

**Test.** `an_answer_that_lay_on_a_node_that_was_down_counts_for_what_it_proves`, in the client's `blocks.rs`.

**Left.** In the script, Ben's app is also closed for a day in which his gateway restarts, and so [can vouch for nothing](blocked_text_held_up.md#why-the-script-has-no-fix).
The script has a second trigger. Ana unblocks with no gateway in reach, and the ten minutes then pass on her wall clock alone, as libfaketime can't move an app's steady clock. So her app [doubts when the block ended](fast_clock_at_offline_unblock.md), by a day.
A step of 5 s is enough for that. Dropping that doubt once a gateway has agreed with her clock was not tried, as it would discard more.

**The control** first left out only the ten minutes, and so failed from the day that Ben's app stopped vouching. It now also keeps his gateway running through the day, and so has neither trigger.
The text is then discarded on his answer, or by its age if that gateway's own copy comes first. No script shows the mended cause alone.
