# Moving out of a temporary identity erased the real one

Found by the tester `handset`, a model.

**How it showed.** On a full phone, **Move to a safer app** backed up [the temporary identity](walk_up_on_full_storage.md), and **Erase this copy** then deleted the real database. 85cb530 has no temporary identity.

**Cause.** The page took that identity for the resident's own in everything. [A swallowed text](stand_in_swallows_text.md) and [a silent answer](stand_in_answer_is_silent.md) had the same cause.

**Fix.** Commands whose result must last are refused while it runs: a backup, a move and a draft. With no move there is no erasure.

**Test.** The script of this name.
