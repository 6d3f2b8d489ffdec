# A photo that had gone round was dropped, and missed its ferry

**Found by** a tester, which is a model, in a fix that had not been released.

**How it showed.** Eight photos waited at a full pier, and the third county had no way on. When the ferry called, three were only at their origin.

**Cause.** [Files that had gone round](delivered_photos_wait_for_ferry.md) were all dropped at the first refusal. That included those that had been handed back, for which the kept copy now stood, and those that the neighbour was about to hand back.

**Fix.** One file gives way for each refusal, and only after a minute, while the way round is open and nothing for that county has come back.

**Tests.** The script, and `photos_that_have_come_back_to_a_full_pier_take_the_first_ferry` in `harbor-faults`, both of which failed without the fix.

**What failed.** Sparing only the files that had come back: two of eight still missed the ferry, as the neighbour died with them.
