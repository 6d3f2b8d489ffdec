# A cancelled reply that its caller had got was unknown to colleagues

A lead from a tester, which is a model.

**How it showed.** A dispatcher's link dropped just after she had replied, and she cancelled the reply, which still looked unsent. The caller read it, and no other desk had a line for it.

**Cause.** A reply joined its call only once a node had said that it was saved.

**Fix.** The app stores that it has written a reply to a gateway. Such a reply joins its call when it is cancelled or expires. One that never left the device still doesn't.

**Test.** `colleagues_see_a_cancelled_reply_only_if_it_had_left` in the engine's `calls`.
