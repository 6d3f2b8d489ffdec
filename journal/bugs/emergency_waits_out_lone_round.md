# An emergency at a gateway that had just been cut off waited 91 s

Found by the tester `gate`, a model. [The rest after a round](emergency_tours_island.md) made it.

**How it showed.** An app had found a neighbour cut off earlier. When its own gateway was cut off, its emergency brought a look after 91 s, and not 31.

**Cause.** The gateway in use falling short counted as a find, which began a round and so kept the old findings.

**Fix.** Only a gateway that falls short on arrival does.

**Test.** The script.

**Cost.** None measured.
