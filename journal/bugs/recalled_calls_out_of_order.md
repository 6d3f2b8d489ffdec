# A restored caller's old closed call stands below her live one

Found by the tester `switchboard`, a model. 85cb530 gave no calls back.

**How it showed.** A caller with one closed call and a later open one restored a backup. The closed one came last, so her list of conversations said "Closed". The banner inside the conversation was right.

**Cause.** An open call comes back as an emergency, and overtakes a closed one. Each is dated back, but appended.

**Fix.** None has been tried, and **it is open**. A recalled line could be placed by its age, in the room that a restore leaves.

**Test.** The script, which is expected to fail.
