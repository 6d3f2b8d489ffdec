# An answer with no room kept a full device off its gateway

**Found** by the tester `again`, a model. No release had it.

**How it showed.** With a quarter of the reserve left, another's emergency could not be stored, and ended each attachment. The app said that no gateway was in reach. No mail was lost.

**Cause.** The app let every emergency in, even once one had found no room. And what attaching writes counted as upkeep, which must leave three eighths.

**Fix.** Once an emergency has found no room, emergencies stay with the node until the reserve is back at three eighths, or one's own waiting emergency lends the room. Attaching may borrow down to an eighth.

**Tried.** The first half alone. The script then failed in one run of two, and the other showed the attachment's own write failing.

**Cost.** The answer is still not shown until there is room, and the status does not say that it waits. A dispatcher's word on a call travels as an emergency, and so waits too.

**Left.** By reading, an alert that finds no room still ends each attachment.

**Test.** The script of this name.
