# Turning each rule off in turn

## The problem

Routing and transit had grown from 3,544 lines at 82f0390 to 4,040 at 221bba6. Most rules were added for one failing seed or one slow run, and nobody knew which were
still needed. A model that had not written them read them all, and gave 70 a switch ([the patch](../experiments/routing/README.md), on 221bba6).

## Method

Each rule was turned off alone for the tests of routing and the node, and the short stories of the fault simulator. Those missed 25. Most of the rest were turned off in groups for the saved trials and for
fault seeds 11,000,001 to 11,000,300, and a group that was missed was split. A rule that is meant for speed got the workload that it was written for, on `sx1262`:

| name below | workload | seeds |
| --- | --- | --- |
| first | The first 10 to 15 s of a storm, with a fifth of its texts | 10 on each map |
| burst | The burst of `storm-third`, with a tenth of its texts | 4 |
| wave | `storm-third` on `mesh` for 55 min, which takes in the second wave | 4 |
| coast | `storm-third` on `shore`, with two hours of traffic | 2 |
| return | `storm` with a tenth of its texts, until 70 s after the fiber is back | 2 |
| crashes | `storm-crashes` with a hundredth of its texts | 2 |
| deaths | A thinned `storm-third` in which 25 of 250 nodes are destroyed | 2 |
| mute | `mute-gateways`, halved | 3 |

Figures are means over those seeds, with the rule and then without it. Waits are in seconds, and count only messages between districts.

## Deleted

| rule | without it |
| --- | --- |
| `link-warning`: a sibling's flag says that the island's fiber is failing | first, emergency p99: `grid` 4.8 and 4.8, `mesh` 10.4 and 9.0, `shore` 3.6 and 3.8 |
| `fiber-slack`: 32 spare hops for a way that counts on fiber | first: `mesh` 10.4 and 10.1, `shore` 3.6 and 2.8. A bundle that runs short now has the cut told again |
| `urgent-start`: an emergency gains 0.5 s for each hop ahead | first: 10.4 and 10.3, 3.6 and 3.6. Due times are whole seconds |
| `clock-opening`: a window's opening decides between clocks | No test or seed. Even the test named for it passes by the vote |
| `pace`, as one clock for all links | Each link now paces itself, which needs no state shared between them |
| `allow-try`: a refused bundle that comes back untried frees the turn | It now keeps its own turn, which also covers a ticket that was voided |
| `emergency-retry`: a refused emergency tries by radio every 15 s | It backs off to 2 min. A refusal every 15 s is more than a duty of 1% allows |
| `readdress`: news of a move recalls a bundle that is leaving | No test or seed. It could act only once the target had no route, and then the bundle has been given back |

## Kept for speed

| rule | without it |
| --- | --- |
| `rumour`: the overland flag | first on `grid`: the mean wait of the first 3 s goes from 1.36 to 1.58 |
| `failing-down`: an island's cut link puts its others in doubt | The same on `mesh`: 3.9 to 5.2 |
| `failing-suspect`, `hedge-link`, `hedge-air`, `suspect-price` | Tests of a silent cut and of dead twins fail |
| `shun-suspect`, `shun-refusal` | wave: emergency p99 24 to 32, worse on all four seeds |
| `complaints` | mute: texts' p99 185 to 475 |
| `border-pairs` | burst on `mesh`: emergency p99 10.4 to 13.1. Its own test passes without it |
| `far-loads` | coast: texts' p99 3,388 to 4,682 |
| `hold-down` | crashes: 10% more airtime |
| `teller-echo`, `refresh-fragile` | return: 4% more airtime |
| `loss`: a node on the way was down | deaths: texts' p99 2,126 to 2,629. Crashes don't miss it, as those nodes are back before anyone hears |
| `backlog-explains` | coast: 11% more airtime |
| `cut-repair` | crashes: p99 of emergencies' receipts 78 to 124 |
| `tell-visited`, `repair-shortcut` | In six fault seeds, the waits add up to between 3,000 and 15,000 s more |
| `rebalance`, `sticky`, `booking`, `missed-call`, `clock-vote`, `flap`, `ailing`, `heard`, `start-up`, `witnesses` | Their tests fail. No fault seed missed `clock-vote` or `flap` |
| `refusals`, `repair-share`, `receipt-wait`, `first-copy`, `disowned`, `shortcuts`, `flood-batch` | Their tests fail |

## Kept for a promise

| rule | what missed it | a test now does |
| --- | --- | --- |
| `probe-restart` | Saved trial 3010768, and 2 of the 300 seeds | New |
| `probe-vouch`, `vouch-spread` | 7205962 | New |
| `retell` | 7125226 | New |
| `budget` | 7125226 | The router's half, in `loops.rs` |
| `correct`, `greeting`, `note-refresh`, `restored` | Their tests | Already |
| `survived` | Nothing, as every workload cuts all fiber. Without it, one cut link puts radio nodes off all fiber | New |
| `stand-in` | Nothing. Without it, mail whose home and heirs are all gone never reaches a recipient who turns up later | New |
| `heir-keeps-notes` | Nothing, as its test's outages had become too short or too long. One of 60 to 90 s shows it | Extended |
| `refusal-turns` | Nothing, as no bundle was refused in its test any more | New |

Each new test was seen to fail with its rule off.

## Kept on weak evidence

These are the next to try, with more seeds than we had.

| rule | without it |
| --- | --- |
| `head-start` for texts | Their p99 is the same on `grid` and `shore`, and 6% worse in one run on `mesh`. Their median is 13 to 16% *better* on `grid` and `mesh` |
| `slow-receipts` | `storm-long` on `shore` 11 gives the same figures. In one run on `mesh`, with `shortcut` off too, receipts were 6% slower |
| `recall`, `restored`, `shortcut` | return: 107 texts are still unshown, against 117, 125 and 113 |
| `long-pause`, `old-news`, `repair-age`, `repair-receipt`, `retell-loads`, `halve-tries`, `check-keeper` | Nothing in groups. All but the last are a line or two, and none got the rare case that it was written for |
| `distant-reprice` | Only the tests were run. It saves searches, and no waiting |
| `brace` | Nothing at all, as `node/tap` did not pass it on to the radio. It does now ([lost-frames.md](lost-frames.md)) |

## What the reading found

- After down, up, down and up in quick succession, the air was not told of the recovery.
- A gateway that had corrected a neighbour with the word that its fiber survived never said that word again.
- Gossip sat inside the topology, and both inside the router, so many calls only passed through. Taking that layer out saved more lines than all the deleted rules.

## Size

Lines of source without tests, and named constants, counted alike at each commit. The wider set adds the radio carrier, upkeep and whereabouts, and its constants include those of wire formats.

| | 84784fc | 82f0390 | 221bba6 | 0782a67 |
| --- | --- | --- | --- | --- |
| Routing and transit | | 3,544 and 67 | 4,040 and 96 | 3,799 and 91 |
| The wider set | 9,371 and 237 | 8,132 and 132 | 9,624 and 250 | 9,851 and 259 |

This audit took out about 300 lines, and other work has since added some. The aims were fewer than 3,544 lines, and for the wider set a third fewer lines and half the constants than at 84784fc. Both are missed. Border pairs, the report of stuck emergencies and the estimate for files
are new since 82f0390, and take about 200 lines. The largest rules that could go next are the clocks' vote, distant loads and evidence of loss, at 40 to 60 lines each. Each is missed by something above, and all three together would not be enough.

Loops have one mechanism, the budget. A fiber cut has one rule, that fiber in doubt needs a positive word. It still has three signs and two words.

## Wrong guesses

- **That the overland flag and the early alarms could all go.** Three seeds of a 20 s burst showed no harm. Six showed the slowest of the first emergencies going from 4.4 to 6.2 s.
- **That probes were belt and braces.** No test missed them, but 2 seeds of 300 stranded a message or its receipt.
- **That overheard news should be charged a whole frame each.** It held back news of spent modems, and the wave's p99 was 34 s against 26. That is within the spread of six seeds, but it bought nothing.
- **That six seeds settle a question.** After the rewrite, texts in `hotline` were slower on six of six, by a fifth. On the next six they were faster on four.

Before and after the rewrite, the emergency p99 was 3.7 and 4.0 s in six whole bursts on `grid`, 4.7 and 4.4 s in the first 20 s of ten, 29 and 26 s in six waves, and 6.6 and 6.7 s in twelve of `hotline`.
Differences of that size come from any change at all.

The relay's rate did not move. Its profile is flat, and the clone of each arrival that we suspected is at most 1% of it.
