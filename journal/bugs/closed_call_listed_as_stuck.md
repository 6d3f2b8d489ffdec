# A call that was closed was listed as a stuck emergency

Found by the tester `gate`, a model. [Listing evacuees' emergencies](evacuees_emergency_unlisted.md) made it.

**How it showed.** A dispatcher had last attached at a gateway that was down. A call was shown and closed at the next desk, and her home listed two stuck emergencies.

**Cause.** The desks' words about the call waited in her mailbox, in the emergencies' lane.

**Fix.** A home lists nothing in a dispatcher's mailbox.

**Test.** The script.

**Cost.** An emergency text to a dispatcher who has moved to a dead shelter is not listed, as at 85cb530.
