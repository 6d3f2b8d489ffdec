# An answer with no room keeps a full device off its gateway

**Found** by the tester `again`, a model. **It is open.**

**How it shows.** With a quarter of the reserve left, another's emergency can't be stored, and ends each attachment. The app says that no gateway is in reach. No mail is lost.

**Cause.** The app lets every emergency in, even when it has no room for it.
