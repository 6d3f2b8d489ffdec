# A group's list stayed marked as from a backup

**Found by** a tester, which is a model, in the last check of a record against the promises. 0.5.0 has it too.

**How it shows.** A backup has a change to a group that no member had. After its restore a member takes that change, and the lists agree. The app still says that its list is from the backup.

**Cause.** The member owes no answer once the digests match, and a post doesn't count as one.

**Fix.** An app whose list is in doubt queries again whoever pulls from it.

**Test.** The script of this name.
