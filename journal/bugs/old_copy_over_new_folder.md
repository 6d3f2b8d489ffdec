# A copy from before the upgrade was not taken for a restore

**Found** by the tester `readers`, a model.

**How it showed.** A copy of a folder from 0.3.0 was laid over the upgraded folder. Its waiting text, which had gone since, was shown a second time, and the next text got no receipt in 20 s.

**Cause.** A database that knew of no run passed as a first start, though the marker of a later run lay beside it.

**Fix.** The database is written before the marker is renamed, so that can only be a copy, and the app now goes on as after a restore. See [copied_app_folder](copied_app_folder.md).

**Left.** If the folder is removed before such a copy is put back, nothing tells it from a first upgrade.

**Test.** The third case of `a_folder_that_is_put_back_repeats_no_draft_and_swallows_no_text`, in the desktop's `copies.rs`.
