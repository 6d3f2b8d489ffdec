# Twelve slow uploads kept every other file waiting

**Found by** the tester `ferries`, a model, as what was left of [`weak_phones_hold_all_photos`](weak_phones_hold_all_photos.md).

**How it showed.** While twelve phones with a weak signal uploaded, or three videos and four photos, a phone beside the access point waited for as long as they took.

**Cause.** An upload holds its memory until it ends, so the turns are few, and none could be taken back without ending the link.

**Fix.** One more turn goes to a file that finds the others taken. Every 4 s it must be on course to end within a minute. If not, the node recalls it, and it starts again in an ordinary turn. A quick file so waits about 4 s for each slow one that has yet to try.

**Rejected.** Pausing uploads frees no memory. Keeping their parts on the disk would spend the room that emergencies need, for files that nobody has accepted.

**Test.** `no_number_of_slow_uploads_holds_up_a_quick_one_and_all_of_them_end` in `node/daemon/src/turns.rs`.

**Cost.** Uploads may take 36 MiB, where it was 28. A slow file loses what it sent in the quick turn, usually 4 s of it. The app link has a new chunk.
