# What mending the bugs of 0.3.0 cost

Each file in [bugs/](bugs) has its own fix's cost. These are their sum, in the simulator on `sx1262`. Each is one seed, so a difference of a tenth means nothing.

    harbor scenario storm storm --seed 401
    harbor sim storm --out out --modem sx1262 --seed 401
    harbor check storm out --json

| `storm` on `grid`, seed 401 | 85cb530 | 64669ff0 |
| --- | --- | --- |
| Promises | All held | All held |
| Emergencies by radio, p99 and worst | 2.6 and 3.6 s | 2.9 and 5.0 s |
| Their receipts, p99 and worst | 24 and 26 s | 26 and 48 s |
| Texts by radio, p99 | 488 s | 492 s |
| Unshown and unsettled at the end | 0 and 2 | 0 and 1 |
| Airtime | 14,515 s | 14,289 s |
| Left in the stores at the end | 35 KB | 372 KB |

On seed 1, part of the way through the fixes, the run ended with 2 files unshown and 47 messages unsettled, against 0 and 1. That was a backlog at a few radios, and was not traced.

Calls cost more. In one run that was stopped early, after the first rework of [calls](calls.md), their p99 on `mesh` went from 13 to 26 s and the emergencies' from 20 to 27 s. On `grid` it stayed at 2.2 s, with 1.06 desks for each call in place of 0.89.
Fault trial 31000321, with untaken calls on 1% radios, settled in 4.4 hours at 85cb530 and takes 13 to 18 now.
At 82c17c2e its eight calls and five dispatchers led to 534 submissions as emergencies in the first four hours, most of them about 30 B long and addressed to dispatchers' homes. Three dispatchers live behind a channel of 18 frames
in ten minutes, which those bundles and their receipts still filled in the ninth hour, with the texts behind them. They appear to be the desks' words to each other about each call. We did not count them at 85cb530, and have not reduced them.
The cost on `mesh` was not traced.

The manual's figures are still those of 0.3.0.
