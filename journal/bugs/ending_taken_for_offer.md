# `treaty` answered an ending with an offer

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two counties with no border each ran `treaty` once. One ended it, and the other's `treaty` said "Offered a treaty", and kept its row.

**Cause.** That of [restored_folder_revives_treaty](restored_folder_revives_treaty.md), which also has the fix and its cost.

**Tests.** The script.
