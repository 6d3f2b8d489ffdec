# A text that a full phone refused was kept nowhere

Found by the tester `handset`, a model.

**How it showed.** Its write started the temporary identity. After a reload with room it was neither a message nor a draft, and nothing had been said. 85cb530 keeps the draft.

**Cause.** The text was given back as a draft, which the temporary engine stored in memory. The tab then dropped its own copy.

**Fix.** That engine [takes no draft](stand_in_erases_identity.md), so the tab keeps it, and says so. The real identity's settings and left texts stay as they are.

**Test.** The script of this name.

**Cost.** The draft lasts only as long as the tab, as nothing else can be written.
