# A node on a slow card never opened its store

**Found by** the tester `cards`, a model.

**How it showed.** With 20 files on a card whose syncs take 0.6 s, a node said "the disk does not answer" and started itself again every 26 s, for ever.

**Cause.** The fix for `hung_card_unlisted` gave the opening 10 s, and an opening syncs each file. That work ended in the background and led to a new start, which did it all again.

**Fix.** The process remembers that it has settled a folder, and with which files. If the next life finds just those, it syncs none. The first use ends that memory.
A folder that was only late is taken up even if it is full, as its mail can still be sent.

**Test.** The script of this name, which delays real syncs.

**Rejected.** Waiting for as long as files keep finishing would pass no emergency for minutes, and would still fail on one very slow sync.

**Cost.** On such a card a node lists `store` and passes only emergencies until its files are settled, and then drops its links once.
