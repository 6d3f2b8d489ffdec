# A photo was taken off a working backup link for a full relay

Found by the tester `third`, a model.

**How it showed.** The photo was offered to the relay again and again while the backup stayed idle. 85cb530 goes on by the backup.

**Cause.** The fix of [photo_stays_on_backup_link](photo_stays_on_backup_link.md) took a file off a slow link for any quicker way, whether or not that had room.

**Fix.** That fix was undone, until files would go round a full relay by any link. Its file tells how.

**Test.** The script.
