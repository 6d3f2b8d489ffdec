# A temporary identity's later words became a second, nameless call

Found by the tester `handset`, a model.

**How it showed.** "12 Mill Lane", typed under a taken call, reached the desk in another row. 85cb530 has no temporary identity.

**Cause.** All words for the desks were turned into a call without a name, also once that identity had a call to add them to.

**Fix.** Only its first words are turned so, and they have a name if the call that they follow had one.

**Test.** The script of this name.
