# A full desk's reply ended each link in turn

Found by the tester `switchboard`, a model. 85cb530 passes.

**How it showed.** With a fifth of her reserve left, a dispatcher replied to a call. The caller got it, but the reply stayed waiting, and her app had no gateway from then on.

**Cause.** The node's word that it had saved the reply counted as an incoming emergency, which must leave a quarter of the reserve. It came again with each link.

**Fix.** Events that only change a call's or a reply's line may borrow down to an eighth, like the word that an emergency has arrived.

**Test.** The script.

**Cost.** None measured.
