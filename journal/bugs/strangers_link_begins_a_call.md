# A stranger's link began a call from a resident's identity

**Found by** a reviewer, which is a model.

**How it showed.** Opening a link to a gateway's page made an emergency call, with the link's words, from the identity that the browser had.

**Cause.** Such a link is how an outdated app calls. The page asked first only before it added to an open call.

**Fix.** It now asks before it speaks for any identity that the link's writer did not make or use. A visit with no call yet is known to nobody, so it still calls at once, but only under the name that the link gives.

**Tests.** `a stranger's link begins no call until the resident sends it, nor gives a name that she has withheld` in `phones/visits.test.js`.

**What failed.** Nothing else was tried.

**Cost.** An outdated app needs one more press, once, if the same browser also has a walk-up identity of that network.
