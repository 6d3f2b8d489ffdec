# Receipts circled at a node that was backing off

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two neighbours were full of texts for each other. One receipt then came to the relay 16,000 to 40,000 times in about 10 s.

**Cause.** A node that backs off handed all that needs a disk to a third, and barred only texts and files from coming back.

**Fix.** Receipts keep their way, where they have a reserve of room.

**Test.** The script of this name.

**Cost.** None is known.
