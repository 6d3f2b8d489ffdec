# A phone with too little room fetched a video again and again

**Found by** a tester, which is a model, on real processes.

**How it showed.** With 21 MiB free, a walk-up phone fetched a video of 8 MB every 6 to 30 s.

**Cause.** There were two. The phone's probe for room counted the reserve that it had just given up, so it took the file again and failed again. And any app that left mail with its gateway attached anew every 30 s, in case texts were behind it.

**Fix.** The probe asks for the largest file beside the reserve. An app that has left only files asks for the backlog every 30 s. It attaches anew only if something waits behind them that the last attachment didn't have, or after 30 minutes.

**What failed.** The probe's fix alone left four downloads in 90 s.

**Cost.** A walk-up phone that has been full takes files again only with 7 MiB more free.

**Tests.** `a_file_that_finds_no_room_is_fetched_again_only_for_the_sake_of_mail_behind_it`, and the script of this name.

## What that missed

The script failed once in CI, with four downloads. A probe that fails takes the disk's last byte, and in about half of the runs Chromium closed the store for one of them. The app then started again and fetched the video again, and each further probe had the same chance.

After such a close, a walk-up phone now probes every 2 minutes in place of every 10 s. In 13 runs with that, there were two or three downloads, and where the disk was watched no probe followed the third. The cost is that such a phone may take 2 minutes to notice that room has been freed.
