# Mounting the folder again was taken for a restore

**Found** by a tester, a model, who read it in the fix of [copied_app_folder](copied_app_folder.md). No release had it.

**How it showed.** With the app's folder on `unionfs-fuse` 1.0, an emergency was left waiting, and the file system was mounted again. The marker's inode went from 6 to 3, and the emergency was withheld.

**Cause.** The app took another inode for another file, but a FUSE file system may number its files afresh at each mount.

**Fix.** On FUSE the inode is left out, and so it is on SMB, which was not tried. The time of birth and the run's number still count.

**Cost.** On such a file system with no times of birth, a copy is noticed only if it is laid over the folder.

**Test.** `a_new_number_is_another_file_only_where_numbers_last`, in the desktop's `src/copies.rs`. It pins the rule and mounts nothing: the steps above were played once before the fix and once after.
