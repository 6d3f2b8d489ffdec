# A colleague could not send a file to the whole region

**Found by** a later tester, which is a model, on real processes.

**How it showed.** `--everywhere` exited with 0 and changed nothing, for a file that another alerter had issued for its outline.

**Cause.** Only the app's own record said where the file had gone.

**Fix.** The alerts' dossiers say so.

**Tests.** The script of this name.

**Cost.** None.
