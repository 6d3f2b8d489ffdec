# A full disk could cut a file that was kept for its unread mail

**Found by** a tester, a model, by reading the code. It was not played on real processes.

**How it would show.** A log can't be read at a start, and gets a hard link under `orphans`. The disk fills before it reads again, and its mail is gone.

**Cause.** The store takes what it could not read for waste, and a rescue cuts waste off a file, which the link shares.

**Fix.** A rescue passes over any file that has a folder under `orphans`.

**Test.** `a_full_disk_cuts_no_file_that_is_kept_under_another_name` in `node/store/tests/store/failing.rs`.

**Cost.** Such a file's waste stays until its mail has been taken in.
