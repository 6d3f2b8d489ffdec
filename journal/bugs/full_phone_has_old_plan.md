# A full prepared phone knew only its site's plan

Found by a review of the known issues, which a model made.

**How it showed.** Its gateway had a new address, which only a later plan gave, so its call reached no desk.

**Cause.** That plan was in the store, which a full phone can't open. Its temporary identity started from the plan that came with the site.

**Fix.** The worker also keeps each plan in a cache, which opens on a full disk. A temporary identity takes that one first.

**Test.** `phones/old-plan.test.js`, in Firefox.

**Cost.** A second copy of the plan on the phone.
