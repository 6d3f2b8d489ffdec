# A check-in that knew nothing of her restore cleared the doubt from his row

**Found by** a tester, which is a model, on real processes.

**How it showed.** A restored reader saw a green "I'm safe" and no need, while his request for insulin stood.

**Cause.** Any check-in that was dated after her restore cleared the mark. His app repeats needs only once it has heard of the restore.

**Fix.** The first check-in after a reader's restore [states all that stands](../check-ins.md#a-restored-reader). Only such a one clears the mark, or one that ends all needs.

**Cost.** Her row stays in doubt until he checks in once more. That check-in is two bytes longer.

**Tests.** `a_check_in_from_before_he_heard_of_her_restore_leaves_his_row_in_doubt`, and the script of this name.
