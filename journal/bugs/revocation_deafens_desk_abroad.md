# A dispatcher abroad can open no call once the key for calls has changed

**Found by** a tester, which is a model, on real processes. It is open, and 0.5.0 has it too.

**How it shows.** The operator drops any dispatcher, or gives one a new card. One who works in another county gets no further call, and is not told. Handing her the plan's file ends that.

**Cause.** No plan crosses a border, and the plan has the key.

**What is left to try.** Her letters to her home's gateway could name her plan's serial, and that gateway could mail her the step to its own. A plan proves itself, so that needs no seal, but a radio border needs a limit. It has not been tried, for want of time.

**Test.** The script of this name, which is expected to fail.
