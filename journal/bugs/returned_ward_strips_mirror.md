# A gateway that came back had its mirror drop files that had no copy

**Found by** a tester, which is a model, in fixes that had not been released.

**How it showed.** Three of seven videos were lost when their gateway was off for 70 s, ran for 45 s and was destroyed.

**Cause.** The ward [answered for a file](reboot_sends_videos_back.md) once no copy was on its way, which was also so after the mirror had refused one.

**Fix.** For a second copy it answers only once another node has all of it. Until then the asker's bundle is that copy. The asker asks again as soon as the ward has restarted.

**Test.** `a_mirror_keeps_the_files_that_it_has_no_room_to_copy_for_a_gateway_that_is_back`.
