# A paragraph that came twice in a CAP file was dropped

Found by the tester `pocket`, a model.

**How it showed.** A description told zones A and C to "Leave now", and zone B to stay. Residents read zone C with no order, under "You may stay at home".

**Cause.** Every paragraph that a language had already had was dropped, wherever it stood, so that blocks for several areas wouldn't repeat themselves.

**Fix.** Only whole blocks with the same words are joined, and their places are listed together. Within a block, an element is left out only where it repeats the one before, or is how the next begins.

**Tests.** `a_paragraph_that_comes_twice_is_kept_and_blocks_with_the_same_words_share_them` in `harbor-cap`, and the script.

**Cost.** Blocks that reach one gateway and share only some paragraphs make a longer alert, which is refused past 8,000 bytes.
