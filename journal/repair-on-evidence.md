# Repair on evidence

## The problem

A sender's node resent by radio on timers, held back by seven rules about backlogs. On `shore` seed 14 repair still took 19% of the air, with no node failing.
A timer can't tell a loss from a queue, and custody means that a bundle is lost only with a node.

## Options

Repair's share of the air, and the p99 wait for a text's receipt, on `sx1262` at 5707d91, one run each. Both have the same cap on repair's duty.
The [loser is kept](../experiments/routing).

| | `shore` 27 | `grid` | `mesh` |
| --- | --- | --- | --- |
| Timers alone | 29%, 11,257 s | 16%, 5,926 s | 19%, 19,468 s |
| **A node on the way was down, or no backlog explains the wait** | 0.2%, 8,679 s | 0.01%, 5,140 s | 2.9%, 14,242 s |

Not built: asking along the way who holds the bundle. A question and its answer cost about as much air as a text.

## What failed

- **Any fault on the way counted as a likely loss.** False alarms from hidden terminals then resent up to 41,000 texts. A node that has come back usually has its disk, so a backlog now explains that wait too.
- **A share in bytes a second** was several times the whole of a slow channel. It is now a share of the duty of the scarcest port on the way.
- **One share for all texts** let a long text's debt starve a short one for a day. Shares are now by size.
- **Letting a backlog explain an emergency's wait** took `hotline`'s repair from 12% to 6% of the air, with the same p99. We left it out: an emergency that a wiped node lost could wait hours.

## More load

250 nodes on `grid` with the fiber cut. Messages between districts shown each second, over two hours of texts or one of emergencies to one desk.
The emergencies come on top of 3.4 texts a second.

| texts offered | 8.6 | 17.2 | 34.4 | 86.1 |
| --- | --- | --- | --- | --- |
| shown | 8.6 | 15.6 | 20.1 | 21.3 |

| emergencies offered | 0.9 | 1.8 | 3.5 | 8.9 |
| --- | --- | --- | --- | --- |
| shown | 0.87 | 1.70 | 2.46 | 2.56 |
| texts shown | 3.03 | 1.91 | 1.30 | 0.63 |
| texts shown, with the desk's gateway dead | 2.96 | 1.75 | 1.16 | 0.73 |

Emergencies crowd out texts, as they should, but they do so even when their desk is dead: they still travel to its heir.
