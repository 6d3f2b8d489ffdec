# A confirmed alert was lost when a mount covered its node

**Found by** the tester `ledger`, a model. The fix for `data_under_mount_point` made it.

**How it showed.** A gateway confirmed an alert and a text, and its disk was then mounted. The text was taken in, and the alert was gone.

**Cause.** Of a log that had been out of reach only the bundles were read, and it was then deleted.

**Fix.** Its plans and alerts are taken as a neighbour's would be, and its residents and their notes are learnt. The log goes only once those are durable too. What apps have deposited is left out, as they leave it again at each attachment.

**Test.** The script of this name.

**Cost.** An alert's age stands still while its log is out of reach, as it does while a node is off.
