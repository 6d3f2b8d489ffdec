# A block's second copy could wait for a minute on a slow link

**Found by** a tester, which is a model, on the release's code.

**How it shows.** Another resident's texts hold back the copy of a roster. If the gateway's disk and the blocker's phone are both lost 30 s after a block, her restored app lacks it.

**Cause,** which was only read. [Rosters' copies wait for a pause in texts](text_copy_behind_video_copy.md). We kept that, as a saved text was otherwise lost to one fault.

**Fix.** Only the lists of unconfirmed messages wait. The rest of a roster seldom changes, and goes at once.

**Test.** The script of this name.
