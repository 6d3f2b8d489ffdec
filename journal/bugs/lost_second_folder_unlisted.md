# A node with no second folder listed no problem

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** An unlinked gateway's card turned read-only, so its mail had one copy. Its status and the watch said that all was well.

**Cause.** The folder's thread only logged its failure.

**Fix.** A node that has neither a mirror nor a second folder lists the problem `copy`.

**Test.** The script of this name.
