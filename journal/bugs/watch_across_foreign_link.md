# `watch` never heard a node beyond a `foreign` link

**Found by** the tester `steward`, a model.

**How it showed.** In a healthy region, every node on the far side was "not heard" for good, and `watch --once` exited with 1.

**Cause.** Health records took such a link for down.

**Fix.** They cross while the far end is heard, and all are offered again when it returns. A lost one is replaced by the next.

**Test.** The script of this name.

**Cost.** The time that a record lies in the other node is not added to its age. Only those of a cut's first seconds can lie there long, and for an hour at most.
