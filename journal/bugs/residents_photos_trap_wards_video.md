# A mirror's own residents took the room that it needed to take a video over

**Found by** a tester, which is a model, in fixes that had not been released.

**How it showed.** A lost gateway's video stayed an inert copy, though its recipient was attached one link away.

**Cause.** [Room for the mirror's own residents](wards_copies_refuse_photos.md) left none to hold the video twice.

**Fix.** Such a file [goes on from memory](own_videos_block_each_other.md).

**Test.** The script of this name.
