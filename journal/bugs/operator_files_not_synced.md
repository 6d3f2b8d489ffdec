# Keys, plans and backups could be undone by a power cut

Found by `review`, a model that read the code.

**How it showed.** Under strace, `keys`, `sign`, `spare-key`, `replace-key`, `revoke`, `app init` and `backup` never synced the folder that named their file. A plan could so depend on a spare key that was not on its stick.

**Cause.** Each had its own code for writing, and only the node's was right.

**Fix.** `crates/common/lasting` writes all of them, and syncs the file, its folder and any folder that it made. Imported region files and Pi kits, which were never synced at all, use it too.

**Test.** The script, which reads the system calls.

**Cost.** Three more syncs for each node at `sign`.
