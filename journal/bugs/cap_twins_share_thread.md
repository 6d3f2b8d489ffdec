# Two CAP warnings with the same words shared a thread

Found by the tester `sirens`, a model.

**How it showed.** Two files with one stock text were issued within a minute, and the Cancel of one ended both.

**Cause.** The second was taken for a repeated command.

**Fix.** A CAP file is never matched by its words and time, as its name tells a repeat.

**Test.** The script.
