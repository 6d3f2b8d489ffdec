# A crowd is slow to leave a dead hub

**Found by** a tester, which is a model, in the simulator.

**How it showed.** When 100 houses call through a hub that has died, their emergencies take 276 s at the median, against 31 s.

**Cause,** from a trace of the frames. Each house must find the death by its own misses. In rounds it has one try in each lap, and laps are slow, as a dead addressee ends no exchange. For two minutes the channel carries about one frame a second, nearly all for the dead hub.

**What failed.** Doubting a hub after overhearing six of others' polls go unanswered gave 260 s, and took the case with no fault to 41 s. Ending the doubt of a hub that is heard to answer others changed nothing, alone or with that. Why the houses still chose the dead hub was not found.

**It is fixed,** as [stalls](../stalls.md) tells. The test is `a_crowd_soon_leaves_a_dead_hub` in `harbor-faults`.
