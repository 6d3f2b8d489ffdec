# A full phone's backup held its temporary identity

Found by the tester `handset`, a model.

**How it showed.** The write of **Move to a safer app** itself started that identity, which then answered the command. 85cb530 has no temporary identity.

**Cause.** The page gives its unanswered commands to whichever engine starts next.

**Fix.** That identity [refuses a backup](stand_in_erases_identity.md), whenever it was asked for.

**Test.** The script of this name.
