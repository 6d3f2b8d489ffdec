# An app that was restored at another gateway showed a blocked contact's mail

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** His waiting mail was shown and confirmed, and only then was he blocked again.

**Cause.** A roster that is mailed comes after the mail that was waiting.

**Fix.** Messages wait for 2 s at the first attachment after a restore.

A roster that takes longer, as by radio, still comes after his mail. What he wrote in the block is then folded, so it leaves **Family** and the search too.

**Why it is shown until then.** Take two stories. In one she blocked him after the backup, and every disk that knows of it is slow or cut off. In the other she blocked nobody. Until a byte from such a disk comes, the restored app has the same inputs in both.
Whatever wait it chooses, a cut can be longer. So it either shows his text in the first story, or shows nobody's in the second until the cut ends, and never if those disks are lost. The second breaks the main promise.
Copying each block to more nodes only moves the cut, as she can block with no gateway in reach. Telling his app would tell him of the block. The same holds for a block whose roster never comes.

**Tests.** The script of this name, and `what_was_shown_before_a_slow_roster_told_of_its_senders_block_is_folded_then`. `known_issue_a_block_holds_after_a_restore_while_its_roster_is_out_of_reach` shows what is left.
