# For one label in four, an emergency stood above an earlier text

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ben read her emergency above the text that she had written before it.

**Cause.** An emergency passes posts that wait. The client told a post by its label's top bits, which a random label may have too.

**Fix.** It reads the body.

**Tests.** `an_emergency_stands_below_an_earlier_text_whatever_the_label_of_that`, and the script of this name. The test's first form passed without the fix, as within one start the reader orders by marks.
