# An upgraded mirror deleted its copies of the files of a gateway of 0.5.0

**Found by** a tester, which is a model, on real processes, in [a fix](text_copy_behind_video_copy.md) that had not been released.

**How it showed.** During an upgrade of one node at a time, the mirror dropped every file's copy at its start and every five minutes. Saved photos were lost if the gateway died before they had crossed again.

**Cause.** The new holder compared files by their labels, which 0.5.0 doesn't know. That ward answered that it had no such row, and the holder took the file for finished. [The ward's side](upgraded_ward_has_no_mirror.md) had been mended, and the holder's had not.

**Fix.** A letter that ends early marks its ward as one of 0.5.0. The holder then compares, renews and hands back that ward's files piece by piece, and never in slices.

**Tests.** `a_ward_of_0_5_0_has_its_files_kept_and_handed_back_in_pieces` in `harbor-node`. The tester's two scripts need the released program, and are not in `checks/bugs`.

**Cost.** None once both are upgraded.
