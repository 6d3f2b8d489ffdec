# A restored alerter issued a CAP file twice, and cancelled only the second

Found by the tester `sirens`, a model.

**How it showed.** The backup was older than the warning. The feed was read again, residents had the warning twice, and the office's Cancel left one in force.

**Cause.** Only a memo joins a file to its thread, and the restore took that back.

**Fix.** A file takes over an alert of the app's own that has the same words and area, and that no memo names.

**Test.** The script.

**Cost.** Residents hear that alert once more, as an update.
