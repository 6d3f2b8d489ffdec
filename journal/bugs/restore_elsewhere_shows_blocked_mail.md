# An app that was restored at another gateway showed a blocked contact's mail

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** His waiting mail was shown and confirmed, and only then was he blocked again.

**Cause.** A roster that is mailed comes after the mail that was waiting.

**Fix.** Messages wait for 2 s at the first attachment after a restore.

**Left.** A roster that takes longer, as by radio, still comes after his mail. To wait for it would hold up everyone's mail for one that may never come.

**Tests.** The script of this name.
