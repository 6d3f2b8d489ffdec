# A new text from a slow phone stood above older ones

Found by the tester `last-look`, a model, in [the fix that brought seams](forgotten_text_stands_below.md). No release has it.

**How it showed.** Ana went back from a restored laptop to her phone, which was a minute slow. What she wrote there went in above the laptop's last texts.

**Cause.** A clock within 60 s of its gateway's counts as right and dates messages, but `seam_below` trusts a date to 2 s. A reader's clock that was as fast did the same beside a seam with no exact date.

**Fix.** Each app knows how far it is from its gateway. A sender dates by the later of the two clocks, and a reader places a message by the earlier, and never takes it for newer than the nodes have counted.
So a late text seems too old only if a device and its gateway are wrong together.

**Not chosen.**

| way | why not |
| --- | --- |
| Evidence that needs no clock | The two devices write on either side of a partition, and neither has heard of the other. A forgotten text and a new one from the old phone have the same series, number and count |
| A tolerance of two minutes | With every clock right, it would leave a forgotten text below one of a minute later |

**Cost.** At a gateway that is up to 60 s fast, messages look that much fresher.

**Tests.** The script, and those of the client's `seams.rs`. One tries every mix of seven errors for the phone, the laptop and the reader, whose clock is set between the two texts.

**Left.** A seam whose text has no exact date, and lay on a node that was down, looks newer than it is. A text that the old phone wrote in that time goes above it.
The second at which the seam's series began could forbid that, but it is from the very clock that is in doubt, and a slow one would then keep forgotten texts below.
The test is `known_issue_a_new_text_from_an_old_phone_stays_below_an_undated_one_that_was_held_up`.
