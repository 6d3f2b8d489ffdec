# A text that was refused by radio held up its mailbox on an idle link

**Found by** a tester, which is a model, on real processes. It was a regression from the fix that gave tries a share of each hop.

**How it showed.** At 1% duty a long text was refused twice. When the link and the room were back, neither it nor a new text came for a quarter of an hour.

**Cause.** The booking on the air was written into the destination's next try, which was tested before the hop.

**Fix.** A booking holds only for its own hop, and the air's rests end when a link is the way. What was written after the last refusal needs no booking for its first crossing.

**Tests.** `a_long_text_that_was_refused_by_air_holds_up_neither_a_link_nor_a_new_text` in `harbor-faults`, and the script.

**Cost.** Each new text for a full node may cross the air once outside the share of tries.
