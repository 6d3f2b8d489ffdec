# After a crash, an update was called issued though it never was

Found by the tester `apps`, a model.

**How it showed.** The app was killed during `alert cap`. The same command then exited with 0, and residents kept the old text.

**Cause.** The memo was committed before the alert, and named only a thread, which already existed.

**Fix.** The memo names the date of the alert too, and counts only if the app has signed that version or a later one.

**Test.** The script, which kills the app at each of its syncs in turn.
