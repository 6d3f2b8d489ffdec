# A first start on a read-only disk leaves an old backup able to cut off mail

Found by the tester `last-look`, a model.

**How it showed.** The upgraded node first started on a read-only card, which was then made writable. It saved mail and listed no problem. A backup by 0.3.0 was copied over its folder, and what that release had saved afterwards was gone. 85cb530 needs no read-only disk.

**Cause.** [The old files are renamed](old_backup_cuts_shared_file.md) only as the folder is opened, and a store that opened read-only recovers without that.

**Fix.** None yet, and **it is open**. The folder could be opened again once it can be written, as it is where the store didn't open at all.

**Test.** The script of this name, which is expected to fail. It has a sample store in place of the tester's program of 0.3.0.
