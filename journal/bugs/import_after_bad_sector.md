# A repeated import skipped what a bad sector had cost

Found by the tester `sirens`, a model. The fix for `import_again_no_progress` made it.

**How it showed.** A stick did not fit, and a sector went bad under a photo that was kept. Later imports skipped that photo, and the last exited with 0.

**Cause.** The note of what is in, `spare/imports`, outlived the store's losses.

**Fix.** The note is emptied when the store counts new damage. The count is read before each command, and every 5 s while a stick is unfinished.

**Test.** `new_damage_makes_a_file_wanted_whole_and_old_damage_does_not` in `harbor-daemon`, and the script, which also covers the wiring.

**Cost.** After any damage, even a power cut's, an unfinished stick begins again, which brings duplicates. A deleted file is [another bug](import_after_deleted_file.md).
