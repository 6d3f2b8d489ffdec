# The repair of a saved photo stops a nearly full gateway

Found by the tester `third`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A gateway with 2 MB of disk left held a photo of 5 MB. After its sender's first repair the store stayed failing, and saved nobody's text. 85cb530 has it too.

**Cause.** The repair moves the copy to another stage, and `merge` writes the whole file again for that. Only `insert` asks the disk first, and gives up a file that doesn't fit.

**Test.** The script, which is expected to fail.
