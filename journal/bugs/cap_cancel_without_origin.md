# In a plan with no origin, one shore's cancellation ended the other's warning

Found by the tester `shifts`, a model. No release had it.

**How it showed.** Two updates of one incident stood, for differently named areas. A Cancel for one ended both.

**Cause.** So that a drawn Cancel would not be refused in such a plan, every Cancel there was applied everywhere.

**Fix.** Its outline is left out instead, so it ends what it refers to or names.

**Test.** The script.
