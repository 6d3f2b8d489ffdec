# A sandbox hides that the data disk is missing

**Found** by the tester `again`, a model. **It is open.**

**How it shows.** A node in a sandbox that binds its disk's folder starts without the disk, makes a new store, and says "saved". The disk hides that mail at the next boot.

**Cause.** The node asks only whether something is mounted at the noted point, and the sandbox's bind of the bare folder is.
