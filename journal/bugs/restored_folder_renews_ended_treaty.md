# After a restore, `treaty` renewed an ended treaty unasked

**Found by** a tester, which is a model, on real processes.

**How it showed.** The folder was restored from before a treaty that had since ended, and caught up as the manual says. The routine `treaty` on all counties' plans opened that border with no `--renew`.

**Cause.** That of [restored_folder_revives_treaty](restored_folder_revives_treaty.md), which also has the fix and its cost.

**Tests.** The script.
