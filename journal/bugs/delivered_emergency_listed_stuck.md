# A delivered emergency was listed as stuck before a failing home

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A gateway delivered an emergency, and three minutes later still said that its neighbour had not answered.

**Cause.** It stayed the custodian for a home that could not store it, and never heard of the release.

**Fix.** [The release now follows the message](carried_emergency_stays_stuck.md).

**Test.** The script of this name.
