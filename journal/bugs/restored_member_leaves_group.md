# A restored app left a group whose maker she had blocked

**Found by** a tester, which is a model, on real processes.

**How it showed.** After Ana's backup, Eve added her to a group. Ana blocked Eve, and stayed in it. Her restored app left the group in her name, and later posts never reached her.

**Cause.** An app [declines](blocked_person_adds_by_way_of_another.md) a list in which a blocked person has added it. The roster told the restored app of the block, and not that the group was older.

**Fix.** [The roster](../traces.md) names each such group, with her turn in it. A later addition has another turn, and is still declined.

**Tests.** The script of this name, and `a_restored_app_stays_in_a_group_whose_maker_was_blocked_after_she_joined`.
