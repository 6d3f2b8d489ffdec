# Breaches in the last records of load

Found by the tester `closing`, a model, in 12 runs on real processes, with 853 faults and 14,228 messages. **No script repeats them, none is traced, and they are open.**

| times | what the record shows |
| --- | --- |
| 4 | A message that was on its way during a restore, of its sender or its reader, stands below later ones |
| 4 | With no restore, a caller's earlier call stands below her later one in a desk's conversation |
| 1 | An emergency took 75 s over one radio hop, after its recipient had left a gateway that then died |
| 1 | A text for a radio node was unshown when its run ended, 390 s after it was saved. Its next hop had probably been wiped with it |
