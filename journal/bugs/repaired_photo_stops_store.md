# The repair of a saved photo stops a nearly full gateway

Found by the tester `third`, a model.

**How it showed.** A gateway with 2 MB of disk left held a photo of 5 MB. After its sender's first repair the store stayed failing, and saved nobody's text. 85cb530 has it too.

**Cause.** The repair moves the copy to another stage, and `merge` writes the whole file again for that. Only `insert` asks the disk first, and gives up a file that doesn't fit.

**Fix.** `rewrite` asks the disk too. If there is no room the repair is refused, so its sender keeps it, and the held copy stays as it was.

**Test.** The script.
