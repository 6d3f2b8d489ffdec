# Colleagues saw an expired reply as sent while its author's app was off

Found by a review of the known issues, which a model made.

**How it showed.** A reply that no caller had confirmed in 72 hours still looked sent at other desks.

**Cause.** Only its author's app knew whether it was confirmed, and said so only when it expired.

**Fix.** That app now says in the call that a reply is awaited, and then that it is confirmed. Any desk shows one that is still awaited after 72 hours as not confirmed, and takes that back if word comes.

**Tests.** `a_reply_expires_for_colleagues_while_its_authors_app_is_off` and `a_reply_that_is_confirmed_late_is_not_left_as_expired` in the engine's `calls`.

**What failed.** At first a confirmation told each desk of the reply a second time. Going by the lack of a confirmation alone was not built, as every reply from an app of 0.5.0 would have looked expired.

**Cost.** 44 bytes for each reply, and one more change for gateways to pass on.
