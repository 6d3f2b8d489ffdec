# `sign` trusted a thief's node key in a folder with only the operator's key

**Found by** a model that read what [an earlier fix](first_backup_adopts_thiefs_key.md) had left.

**How it showed.** The operator put the key and the network's plan in a new folder, and signed. A thief had renewed a node's key in that plan, and `sign` vouched for it.

**Cause.** With nothing to compare a key with, `sign` took it as unchanged.

**Fix.** A key for which the folder has no evidence now needs `--keep`. The message also offers a plan that the operator installed, as `own.plan`, which accounts for all its nodes at once.

**Tests.** `a_folder_with_only_the_operators_key_signs_no_copied_key_unasked` in `harbor-setup`, and the script. Both failed without the fix.

**What failed.** Nothing else was tried.

**Cost.** An operator who kept only the key has one more step.
