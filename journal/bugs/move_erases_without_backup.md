# A move to a safer app erased what its backup lacked

**Found by** the tester `phones`, a model.

**How it showed.** A contact who was added after the move's backup was erased with the old copy, and no new backup was asked for. In the new app, files on their way were called "not in your backup".

**Cause.** Only a send marked the backup as outdated. And a restore took every gap for a message that the old device might have had.

**Fix.** Adding or trusting a contact, a new name and a cancellation outdate it too. A move's backup says that it is one, and restoring it leaves gaps pending, as the old copy took no mail after it.

**Tests.** `a_change_after_the_move_needs_a_new_backup_before_this_copy_is_erased`, in `crates/resident/desktop/tests/app/walk_up.rs`, and `after_a_move_a_gap_is_still_on_its_way`, in `crates/resident/engine/src/store/backup.rs`.
