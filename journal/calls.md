# Calls: tickets, the dispatchers' key, and moving on

## The problem

The button sent a text to three desks, which took the storm's p99 from 3 s to 22 s. A desk that had gone dark kept its calls, and a restored one could not read its callers. [docs/internals/client.md](../docs/internals/client.md#calls) has what we built.

## The ticket

A call must be opened and answered by a desk that knows nothing of its caller. We aimed at 22 B, and have 25: the tag, a form, flags, a time and a ticket of 6.

| ticket | call | verdict |
| --- | --- | --- |
| A serial of 3 B, with the address in a table at the desks | 22 | A restored desk could open the call and not answer it. It could also give a serial out twice |
| The mailbox alone, 4 B | 23 | Whoever claims the same mailbox gets the same key |
| The mailbox and a check of 20 bits, 6 B | 25 | Chosen. The check alone would fall to a million requests, so a desk also grants at most four tickets for a mailbox |
| The mailbox and a check of 64 bits | 31 | It needs no such rule, for a fifth more overhead |

Without a ticket a call was 55 B. These sizes and the figures below have a time of 1 B, and [it is now 3](time-of-writing.md#emergencies-and-calls). The lab adds a position to each call (3 B) and a newcomer's name (11 B). On `calls`, `grid`, seeds 51 to 56, `radio_call_p99_s` has a mean of 2.79 with tickets, and 3.95 if every call carries a key and a name.
The variant is in [experiments/envelope](../experiments/envelope).

## Who holds the key

| option | verdict |
| --- | --- |
| Seal to one desk's own key | A node couldn't send it on |
| Seal the call's key to each desk | 16 B or more for each |
| Dispatchers make a secret, and hand it to each other | A new dispatcher waits for a colleague who is on shift, and a revocation needs a round among them all |
| The operator draws a secret at each removal, and forgets it | A dispatcher added later can't open calls from apps with an older plan |
| The operator derives a chain, and the plan carries a share for each dispatcher | Chosen. It spreads and is revoked as a plan is. The cost is that the operator's key now opens recorded calls |

## Moving on

A timer at the caller's node would see every failure. But it can't tell a dark caller, or a slow answer, from a dark desk, and answers take 20 s or more in the burst. So the node that holds the call decides, from what it can see itself.
A dark desk then costs one more journey of about a second. Gossip of which desks are staffed would save that second, and was not built.

The hard case was a desk whose gateway dies. `later_radio_call_p99_s` on `calls`, `grid`:

| rule | seed 51 | 52 | 53 | 54 | 55 |
| --- | --- | --- | --- | --- | --- |
| No route, or 40 s at one node | 31 | 58 | 40 | 51 | 22 |
| No route, 20 s at one node, or the desk's node has left our island | 9 | 33 | 15 | 26 | 11 |

The second row also has a later radio and router. I had guessed that a stuck call stays at one node. On seed 52 calls waited over 50 s and no node sent them on, so they must have moved between nodes that each still had a route to the dead gateway.
A rule on the call's age would catch that, but would fire at every node on its way. The dead gateway's siblings know at once, from their Wi-Fi.

The held copy stays, so a desk that comes back shows old calls. That is most of `desks_each_call` above 1.

## On seeds that we didn't tune on

`calls` in `harbor sim --modem sx1262` at `7c1d602`. Every promise held. The grid's row is the mean and the worst.

| | `radio_call_p99_s` | `later_radio_call_p99_s` | `answered_p99_s` | `desks_each_call` |
| --- | --- | --- | --- | --- |
| `grid`, seeds 71 to 76 | 3.02, 3.37 | 27, 35 | 31, 41 | 1.08, 1.10 |
| `shore`, seeds 71 and 72 | 3.1 and 17.7 | 4.7 and 9.3 | 17 and 727 | 1.15 and 1.03 |
| `mesh`, seeds 71 and 72 | 8.8 and 10.9 | 59 and 35 | 147 and 680 | 1.12 and 1.14 |

The grid misses 3 s narrowly. Of a call's 30 B today, the tag and the ticket are 22, so little is left to cut. On the slow seeds of the other maps no answer was demoted: those of the burst's first seconds arrive
about when it ends, as emergencies go before them.

## The slowest answers

We followed the slowest answers in the histories of seeds 71 and 72. Their calls had reached a desk within about 16 s, so the wait is on the way back, and it has three causes.

| map | wait | cause |
| --- | --- | --- |
| Both | Up to 250 s | Answers to the burst's calls go after its emergencies |
| `mesh` | 300 to 680 s | All are from the desk whose gateway is killed at 200 s. They are lost with it, and come only when the caller's node repeats the call. Without that kill, the longest wait in the first 400 s of seed 71 is 231 s |
| `shore`, seed 72 | 280 to 655 s | Ten answers of one desk, from 1,160 s on, arrive only when the fiber returns, though their calls crossed in seconds. We infer a trunk with only the emergencies' reserve of duty left, and did not trace the radio |

For the second we had a dispatcher's app give its last five minutes' answers again when it attaches to another node, which must then let a desk send urgent receipts that it has not earned there.
The table has the p99 of the wait for an answer, in seconds, over all calls made from 30 to 600 s that a desk had shown by 950 s, when the runs were stopped.

| | `mesh` 71 | 72 | 73 | 74 | `shore` 72 | `grid` 71 | 72 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As it is | 263 | 509 | 284 | 339 | 253 | 34 | 31 |
| [Repeating them](../experiments/envelope/repeat-answers.patch) | 218 | 541 | 301 | 271 | 187 | 40 | 32 |

Three seeds gained and four lost, and on `mesh` 72 some calls were still unanswered at the end, where none had been. That does not pay for a looser share, so it is not in the product.

### Answers that stop yielding

A second look found the larger cause. On `mesh` a desk's neighbours hear no lull for the whole burst, and an urgent receipt waits for one. These runs keep all emergencies and calls and an eighth of the other messages,
and stop at 420 to 500 s. Each cell has the p99 of the burst's answers, and then of its emergencies, in seconds.

| an answer | `mesh` 71 | 72 | 73 | `shore` 72 |
| --- | --- | --- | --- | --- |
| Is an urgent receipt | Over 270, 13 | Over 270, 16 | 259, 27 | 203, 14 |
| Travels as an emergency | 34, 26 | 43, 38 | | |
| Does so from its 25th second, with all others at its node | 59, 20 | 40, 17 | 53, 26 | |
| From the call's 25th second | 44, 18 | 36, 16 | 70, 33 | 71, 36, with all messages |
| That, after 12 s at least, and one in 2 s at each node (chosen) | 47, 16 | 42, 16 | | 149, 17 |
| One in 4 s | 87, 18 | 289, 17 | | 202, 17 |

I guessed that answers were too short to matter. But they all start at the desks, where the air is fullest, and each alone costs a whole exchange. Waiting lets them share frames.
The fourth row (b1172e6) looked right until a coast whose trunk the calls had filled: there late calls made every answer overdue at once, and that made the calls later.
No rule can fit both into a full trunk, so the pace gives it to the emergencies, and on that coast a caller still waits minutes. Putting hastened answers behind the emergencies in each queue changed nothing.

Answers now leave a desk's node within half a minute, so a gateway that dies takes few with it, and repeating them is still not worth its code.
What is left on `mesh` is the calls that set out for a dead gateway, which take 30 to 60 s themselves.

With all messages, at 4bd7a4c and stopped at 1,900 s. Only `shore` 72 was tuned on, where 221bba6 gave 16, 11 and 217 s, and 13 s for emergencies.

| | `radio_call_p99_s` | `later_radio_call_p99_s` | `answered_p99_s` | `desks_each_call` | emergencies |
| --- | --- | --- | --- | --- | --- |
| `mesh` 74 and 75 | 11, 8 | 44, 35 | 54, 48 | 1.14, 1.12 | 13, 22 |
| `shore` 74 | 3.8 | 4.2 | 24 | 1.07 | 3.2 |
| `shore` 72, whose trunk is full | 18 | 8.5 | 219 | 1.04 | 14 |

On real processes two of 387 answers took 126 and 213 s although their calls had come at once. Reading the shares showed a way: a call from the desk's own node earns no urgent receipt, but its answer used one up,
so a distant caller's was demoted. That is mended. The run kept no trace that could prove it the cause.

## On 750 real processes

`harbor run --modem sx1262` on `grid`, seed 51. Every promise held in each run that ended. The figures are p99s in seconds.

| run | call | later call | answered | desks | alerts | emergencies |
| --- | --- | --- | --- | --- | --- | --- |
| All of `calls`, at 221bba6, on a loaded machine | 3.7 | 28 | 36 | 1.09 | | 4.7 |
| `alerts` with the fiber back at 1,900 s, loaded, before 0782a67 | | | | | 55, 25, 18 | 5.6 |
| Its first 600 s, loaded, at 0782a67 | | | | | 12 | |
| The short story at 221bba6, three times | 2.7, 4.0, 3.1 | 15, 17, 15 | 21, 25, 24 | 1.01 | 10 to 31 | 4.6, 4.6, 4.4 |
| The same at 50d124d, in turn with those | 3.0, 2.6, 2.4 | 5.5, 6.3, 6.6 | 26, 21, 28 | 1.02 | 10 to 27 | 3.8, 3.6, 3.8 |

The short story ran on an idle machine of 32 cores. It is the first 230 s of `calls`, with alerts at 90 and 190 s, and ends at 280 s, so it has few later calls. Its alerts' figures leave out newcomers.
In every run 309 residents lacked the second alert, which is about as many as use the gateway that dies at 200 s.

## A desk where nobody looks

A running app counted as a staffed desk, so a laptop that was left on kept its calls.

| send a shown call on | verdict |
| --- | --- |
| If nobody has taken it in a minute | A busy desk would copy its backlog to the others, just when the air is fullest |
| By having the app withhold its word to the node | The node's 15 s is too short for a person, and a caller's own node lets go as soon as it has an answer |
| By giving the node a copy to hold for a minute | It would outlast the laptop, but costs each call a write and a part of the desk's allowance |
| If no person has touched the desk's pages in a minute | Chosen, and the only one built. The copy is a letter in the app, so it outlasts a restart |

A scenario's dispatchers look at each call unless `unattended.csv` lists them, as it does half of those in the fault simulator.

## Bytes that we left

| saving | bytes | why not |
| --- | --- | --- |
| A call's flags in the spare bits of its time | 1 | Stored calls must still open, and no first byte is free. So each desk would try two forms for good |
| A newcomer's address in the same bits | 1 more | The same |
| A desk's number in place of its mailbox, in a radio batch | About 3 | The radio would need the desks of every plan that its neighbours may run |
| A shorter ticket or time | 1 to 3 each | A restored desk could not answer, or the queue would be out of order |

None was built. The replay gives about 0.06 s of p99 for each byte off the mean emergency, so the first two together are worth under 0.05 s on `calls`, and nothing on `storm`.

## What failed

- **A declined answer was never offered again.** When caller and desk share a node, the desk's repeated answer is the same bundle, which the node only acknowledged. 15 of 3,900 fault seeds showed it, and those that we looked at all forged deliveries.
- **A call was dated to when its app had last run,** if it was pressed before the app attached. The time that the gateway then bore out counted against it, as it never does for a message.
- **A name that was taken back stayed at the desks** if the two enrolments fell in one millisecond. The stamp is now stored with the name.

## No call with nobody

Testers, all models, found about thirty ways in which an ordinary shift left a call with nobody or said something false. [bugs/](bugs) has each. They came down to five rules.

| rule | how it is kept | what we chose it over |
| --- | --- | --- |
| Somebody who is running passes an untaken call on | Each dispatcher who has it stores its minute, and its caller's app sends it again. Any copy that a node brings starts the same minute, so nobody keeps a list of where a call has been but the copy itself | The caller's node holding it until it is taken. It can't read marks, so it would repeat closed calls for days |
| Later words reach the holder, or are new | They go to the holder, and only a person's touch takes them | The holder's app taking them, which hides them on a laptop that was left on |
| Calls and replies have what texts have | A nonce names a call under any key. A reply lists the unconfirmed ones before it. Marks and replies open without their call | Counts, which a restore undoes, and a caller has no handshake with a desk to mend them |
| The plan comes first | The engine holds what concerns calls for up to 3 s after attaching, and the client puts its queue right at each new plan | Waiting for the plan without limit, which a slow gateway would turn into a held call |
| What is said is true | The caller merges marks as dispatchers do, in place of a sum of their versions | The sum, which fell when a dispatcher had missed a colleague's mark, so the caller ignored them |

The first design for later words made them new at every colleague until the holder's touch. That sounded every colleague's alarm for each answer to a dispatcher's question, so the holder's app now says that it shows them, and that counts for 75 s.

What it cost, on `calls` with `--modem sx1262` and seed 201, stopped at 600 to 700 s. It is one seed, and the later build has other fixes too. Calls that were still to come count as shown by no desk.

| | `grid` at 85cb530 | now | `mesh` at 85cb530 | now |
| --- | --- | --- | --- | --- |
| `radio_call_p99_s` | 2.2 | 2.2 | 13 | 26 |
| `radio_emergency_p99_s` | | | 20 | 27 |
| `desks_each_call` | 0.89 | 1.06 | 0.86 | 0.92 |

The lab's dispatchers look at calls and never take them, so there every call is repeated, and all those of a desk that goes dark move on. That is the likely cause of the rise in desks, which would put a whole run on `grid` over its target of 1.15. We did not trace the tail on `mesh`.

## Keeping a shown call off one device

A caller's app and node let go of a call at its first answer. From then on it rested on the desk's apps, and on the caller's if that stayed open. These were weighed by reading, and only the first and last were built.

| design | why it lost or won |
| --- | --- |
| The app hands its calls over as it stops | It covers only Ctrl-C, two colleagues can hand over to each other, and nobody is left to withdraw the letter |
| The caller's node keeps repeating until the call is taken | It can't read marks, so it would repeat for three days each call whose caller closed the app |
| The desk sends a hidden copy to the next desk | It doubles the scarcest traffic, and each touch and mark must follow it |
| The app doesn't acknowledge the delivery until a mark | It fills the delivery window, a colleague's mark can't settle it, and a taken call is not covered |
| The app leaves the call with its own gateway | It needs no air. The gateway already knows who is attached, and how to move a call past an absent dispatcher |
