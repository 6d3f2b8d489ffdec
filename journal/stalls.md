# Emergencies that wait with a way open

**The problem.** With every node standing, an emergency took 4 s at p99. Models that stressed 0.6.0 found five stories in which one waited for minutes although a way was open. No check of ours failed on any of them, as a late message breaks no promise.

| story | 0.6.0 | cause |
| --- | --- | --- |
| Dawn: two relays in a row go dark and return, and someone calls | 3 to 56 minutes | The gateway held the near relay's word that the far one was down. Only that relay could take it back, and it had forgotten saying so |
| Fade: a call comes 5 s after a long fade | 25 to 161 s | The call had no route, so nothing tried the hop |
| Dead hub: 100 houses call, and one of two hubs is dead | 267 to 339 s at the median | Each house's batch for the dead hub took its one turn in each lap |
| Dark district: four gateways die, and 1,000 people walk to 20 radio nodes | 16 to 25 of 90 over a minute | Each node found each death by its own misses |
| Healed split, in `nights` on `shore` | 15 minutes | Each part lacked the other's faults, and that news waited for its 1.5% of duty |

## The check

`check/src/openings.rs` works out from the timeline when a way first stayed open for a minute, and `stalls.rs` judges the wait from then. The report's model of outages moved into the checker for it.

We first thought of trying every time at which anything was mended, but a night has hundreds. A search that fails now notes when each thing that stopped it is next sound, and goes on from the earliest of those. The check of a day on 250 nodes takes under 2 s.

The record has no airtime by class of message. So the excuse is worked out from the other emergencies and calls that the history shows under way, each on its own quickest way.

The simulator lacked three things that real nodes get: the tick on which a modem checks its hearing, a health update when a link or a waiting emergency changes, and the wall clock. A tick every 5 s would have woken every node of a 72-hour story 50,000 times. So the radio now keeps that timer itself, and the input is gone.

## Testing an old "down"

| option | why, or why not |
| --- | --- |
| Probe every dead neighbour every 30 s | It helps no fact that its author has forgotten, and a destroyed node would be probed at that rate for ever |
| Route the emergency hopefully, through the hop | It leaves its heir, and picks one of several barriers. If that one is truly dead, it waits at the wrong place |
| Flood a plea, or a "doubted" state of the fact | In `nights` hundreds of emergencies wait behind true faults, and each would cost every channel a frame |
| Send a *challenge* along one route to each barrier | Built. It costs two short frames and a probe for each hop, and moves no mail |

A trial had cured the dawn by retelling all facts at each start. That costs a channel every fact for each leaf that starts. A leaf now hears only its own, and a node that leads on hears all.
That was not enough where several relays in a row had restarted: a fact of over 30 minutes was passed on only at its next refresh. One that is new to a node is now passed on however old it is.

An emergency that a neighbour had sent on a false hope paused for an eighth of its age, up to 120 s. One that had waited out a split for hours thus paused longest, just when its way had opened. It now pauses for 8 s, or for three times the duty of its journey.

## Sharing misses

A trial had sorted suspects last, which took the dead hub's median to 27 to 31 s, but left 100 houses to probe it eight times each and to say so. Members now count the polls that they overhear going unanswered.

We first counted them only where all hear all. That cured the small stories, and did nothing in `nights` on `shore`, whose channels have hidden members. There a death took 100 to 200 s to find: three gateways each probed 32 times, with back-off, and meanwhile passed the mail to and fro over Wi-Fi, as each doubted only its own hop. One note went round 593 times.
Polls now count whenever their sender or their hearer is a hub, and a neighbour that is silent to two members is suspect from every modem.

With a plain KISS modem, the suspect's frame then followed the live hub's in one burst and got in the way of its answer. So a suspect's mail shares no turn.

## Two wrong guesses

**News had air enough at 4%.** In `nights` on `shore`, 38 emergencies still stalled in the second night, for up to 2,504 s. Two gateways sent mail to and fro until their trunk's duty was spent. The night's dead leaves had used up the share for news, and a retelling filled its next frames with more of them.
Prompt news may now run three windows ahead, and a retelling urges only the 20 newest facts about nodes that pass mail on. That left 3 stalls, of up to 92 s.

**Challenges are too small to matter.** We gave the dark district hidden members, so that few polls were overheard. Its slowest emergency then took 1,305 s with challenges and 347 s without. Dozens of accusers each probed four dead gateways every 24 s, for emergencies that their heir had already sent on.
Only two accusers of a modem are now challenged, and a keeper seeks no home while it has a way to her shelter.

The dark district's last slow emergencies were for people whose heir had tried 6 of 20 crowded shelters, while their notes waited out the quiet of a wave. It now tries six more every 10 s.
With all of this, the dark district's slowest took 4 to 7 s on three seeds. With hidden members and a live hub, none stalled, against 23 with 0.6.0. With no hub, 9 still did, for up to 270 s, against 20 for up to 1,059 s.

## What each rule gains

These are `sx1262`, with one rule turned off at a time, before the changes of the last two paragraphs. Dawn has ten seeds, the fade twelve, and the others three.

| turned off | dawn, slowest | fade, slowest | dead hub, medians | dark district: over a minute, and slowest |
| --- | --- | --- | --- | --- |
| Nothing | 1 s | 4 s | 22 to 27 s | 0 to 1, 88 s |
| Challenges | 1 s | 73 s | | |
| Retelling at a start | 5 s | 2 s | | |
| Both | 6,333 s | 105 s | | |
| Overheard misses | | | 31 to 40 s | 26 to 33, 1,868 s |
| Suspects last | | | 24 to 26 s | 0, 6 s |
| Taking mail back from a modem that is out | | | 22 to 27 s | 0 to 1, 88 s |
| Those three | | | 47 to 52 s | 25 to 31, 1,361 s |

So the last two gain nothing while misses are overheard, and we kept them for channels where they are not. With no death, the crowd's median is 22 to 23 s, and was 24 to 27 s with 0.6.0.

Stalls that the check finds in the reference stories, with their emergencies alone and one seed each:

| story | 0.6.0 | with the first form of the rules |
| --- | --- | --- |
| `nights` on `shore` | 102, of up to 10,251 s | 48 in the first 9 hours, of up to 3,152 s. The wrong guess above has the rest |
| `nights` on `grid` | 1, of 112 s | 0 |
| `lost-radios` on `shore` | 6, of up to 160 s | 0 |
| `real-storm` on `shore` | 0 | 0 |

The cost is air. In that `real-storm`, with no texts, airtime rose from 9,800 to 13,700 s, of which about 1,200 s are the idle probes that real nodes always made.

## The burst

This is `storm-third` on `grid`, on seeds 901 to 903, in seconds. The new build has other changes since 0.6.0 too, and lacks the last two paragraphs of the wrong guesses.

| figure | 0.6.0 | new |
| --- | --- | --- |
| Emergencies, median | 0.75, 0.79, 0.82 | 0.72, 0.81, 0.82 |
| Emergencies, p99 | 3.3, 2.5, 2.5 | 2.9, 2.8, 2.3 |
| Texts, median | 799, 852, 842 | 814, 859, 855 |
| Texts, p99 | 1,685, 1,852, 2,034 | 1,686, 1,943, 1,990 |
| First texts, median | 475, 486, 462 | 504, 499, 492 |

The p99s are level. Texts' median is 1 to 2% slower, and first texts' 3 to 6%, which we did not trace. On one seed of `mesh` with a tenth of the texts, emergencies' p99 went from 11.5 to 10.2 s, and texts' median from 285 to 319 s.

## Texts

The check's `stalled_texts` counts texts that wait for two hours with a way open and air to spare. It found none in `nights` on `grid` or `shore`, with 250 nodes and a hundredth of the texts, on one seed each. With the kind `text-stalls`, 3 of 200 fault seeds failed. In 500015 a reader moves amid power cuts of the whole region. Nine short texts then reach her one at a time, about seven minutes apart, from one hour into the calm, while the nodes count 26 repairs by radio. We did not trace where their first copies went.

## The stalls that were left

We traced each with a log of every routing decision. All figures below are simulated on `sx1262`, unless they say otherwise.

| stall | what we had guessed | what the log showed | rule |
| --- | --- | --- | --- |
| A dark district whose radios are hidden from each other | Congestion by notes and spares | Each further accuser gave a long-dead gateway 30 s of grace, and so a route. Notes swung between the heir and the dead home for a quarter of an hour, and their tries made more accusers | A modem that is out gets no new grace |
| The same with hubs, once that was mended | Too narrow a search | The heir had missed the deaths and sent mail home, and the bridge sent it back | A node that turns an urgent bundle to an heir tells that channel its faults again |
| 92 s after a home goes dark | | Hidden terminals excused 60 s of silence, and the grace took 30 more | 16 unheard tries of an emergency in 15 s take a contact down, and so do 8 misses in clear silence |
| An emergency that dies with a relay | | Its origin waited 100 s, as its evidence is about today's way, which no longer has that relay | The node before keeps it for 90 s, and sends it again if the relay is down and has not been heard since |
| A call at a closed window, trial 7010 | A wrong clock | One cut link put all fiber in doubt, and any window is cheaper than that | A copy goes to the node at which a way without windows leaves the air |
| A return that nobody hears of, in that trial | Lost frames | The fact said "restarted", which waits out a hold-down of 30 s | The end of a challenged fault is said at once, four times |
| A dead relay with runs of loss, trial 7066 | The slow finding of the death | The relay on the way round had lost its record of duty. It spent its lawful 18 s on calls, their answers and 30 tries of a dead neighbour | Such tries wait for duty to come back. The trial still fails, as the rest spends it all |

This is the hidden district's slowest emergency, on three seeds.

| rules | seconds |
| --- | --- |
| None, on the first seed | 231, with 6 of 90 over a minute |
| No new grace, quicker downs, and notes that yield to true emergencies | 14, 69, 29 |
| And the retelling | 27, 21, 28 |
| And 16 slots for what yields, in place of 2, on a later build | 9, 12, against 17, 13 without |
| That, with notes that don't yield | 13, 10 |

The stories' tests fail without the grace's rule, the retelling, the quicker downs or the relay's rule, each turned off alone. The slots matter most where a district's houses all send in one instant. There the slowest took 49 s with them and 63 s without, on one seed. They failed two tests of the radio, and on one seed of `calls` on `grid` the p99 was 6.8 s with them and 2.7 s without. So every channel has two again. The table at the end was played with sixteen.

Three things failed. Searching all known shelters cost 19% more air and cured half of the stalls that the retelling then cured. A higher price for a modem whose urgent receipts lack duty gained nothing after that.
And the relay's rule first went by "down" alone. It sent 157 needless copies in one run, for gateways that had returned and were still accused, and 5 once it asked when the relay was last heard.

## An hour at the wrong heir

In `nights` on `shore` an emergency waited 3,818 s with a way open. The check excused it, as other emergencies had used that trunk within the hour, so we had guessed at spent duty. A log of every routing decision showed that it lay still.

At dawn a town that had been cut off sent its emergencies to the first heir that it could reach. That heir already knew of a better keeper. Mail that meets such a disagreement waits for about its own age, so that nodes pass it ever less often, and these emergencies were hours old. The 20 slowest of seed 21001 had all spent most of their wait at such an heir.

An emergency's term now starts at 8 s and is as long as it has been coming to that node. It ends when the node hears of another keeper (`apps/visits.rs`). A fixed short term was not built, as a hundred emergencies would then spend a trunk's duty on any lasting disagreement.

These have the emergencies alone, through two dawns, on `sx1262`. Times run from the way's opening.

| | seed 21001, before and after | seed 21011 |
| --- | --- | --- |
| The slowest, s | 3,671 and 315 | 4,310 and 364 |
| Over five minutes | 19 and 1 | 5 and 1 |
| Over a minute | 244 and 165 | 223 and 200 |
| Urgent bundles routed onto the air | 60,886 and 60,799 | 59,559 and 59,954 |

Both seeds were used in tracing. On the fresh seed 8801, through all three nights, the slowest took 348 s, and the check finds 9 stalls, which we did not trace.

Two causes remain in the traced seeds. The slowest emergency of each lay on an heir that had itself gone dark. In 21011 its origin's repair brought it, but a repair yields to first emergencies, and waited for 50 to 110 s at each of three hops. Of the next slowest, most waited for half a minute to two minutes at an heir, and then crossed with the whole night's backlog.

The check's excuse is too wide to show every stall, so read `since_opening` beside `stalled`.

## Shedding calls

A call that has waited 3 s for a radio turns to another desk, once. These runs have 3% of the texts, and give the p99 of the burst's calls in seconds.

| a call is shed | `mesh` 21001 | `shore` 21001 | `grid` 21011 |
| --- | --- | --- | --- |
| Never | 45 | 10.3 | 6.8 |
| After 4 s, by any other neighbouring island | 61 | 5.5 | |
| After 2 s | 78 | | |
| After 3 s, and only by another channel (chosen) | Never shed | | 4.0 |

A first form shed every such call, which sent 80 of 100 down a slower way, so that the last took up to 54 s in place of 31. A node now sheds one in 0.7 s, and none that is on the air, and the last takes 11 to 26 s on eight seeds. The table above has the first form.

On one frequency a longer way is only more load. On `shore` 72, eleven towns have no desk and one chain of six radio hops to all others, so there is nothing to shed to, and its p99 of 61 s is that chain's.

### Calls on one frequency

The slowest hop of `mesh` 21001 carried only 32 calls in the burst, which waited 32 s each. The desk's sibling gateways were sending answers away from it, and spoiled what came in. Late calls have overdue answers, which join the emergencies, so that feeds itself.

| answers on a channel with no hub | calls' p99 on 21001, 21002, 21011 | until the caller knows: mean, and p99 |
| --- | --- | --- |
| Are hastened at 25 s | 45, 40, 45 | 19 to 23, and 58 to 66 |
| And yield there to true emergencies | 56, 49 | |
| Are hastened, and batches have one frame | 43, and over 60 | |
| [Wait while late emergencies arrive](../experiments/envelope/answers-yield-in-a-jam.patch) | 36, 31 | 25 to 27, and 68 to 105 |
| Are never hastened | 15, 18 | Not measured |
| Are hastened at 100 s (chosen) | 10, 25, 20 | 47 to 61, and 109 to 266 |

This is a real trade-off, and we chose the desk's knowing over the caller's. The slowest answers probably die with the gateway that the story kills. No time between 25 and 100 s was tried.

### Calls that nobody takes

In trial 51007570 a coast's one channel with 1% duty carried about 70 kB of notes about eight calls, and 25 kB of texts. With no calls it settles in 6 hours. These are hours, for several throws of its dice.

| rule | throws 2, 7 and 9 |
| --- | --- |
| None | 16.2, 17.9, 18.6 |
| A share for each gateway's notes, while it knows of a backlog or its notes are late | 18.0, 17.9, 16.4 |
| A tenth of the duty for notes that move no call, at each node where texts wait for it | 16.6, 14.1 |
| That, and for all but a call's first two moves (chosen) | 14.0, 12.5, 12.0 |

With the chosen rules all 24 throws settle in 9.3 to 14.5 hours.

Gateways seldom hear of a far backlog, and five of them each took a share. The node at the narrow hop knows exactly.

## The table

[Later figures](targets-of-the-radio.md) replace most of these. The target is for means of three fresh seeds with all messages. The machine was shared, so these have 0.3 to 3% of the texts, and were played before the pace of shedding was added. Times are in seconds.

| story and figure | target | result | what bounds a miss |
| --- | --- | --- | --- |
| The five stories above, slowest from an opening | 60 | Dawn 2, fade 4, dark district 14, healed split under 60. The dead hub's median is 25 | That median misses 10, and is 22 with no death, as 100 calls need that much air |
| `lost-radios`, slowest | 60 | `grid` 53, 15 and 13, `shore` 51, 42 and 37 | |
| `real-storm`, slowest from an opening | 60 | `grid` 12, 10 and 2, `shore` 46, 42 and 65 | |
| `nights`, the same | 60 | `shore` 3,818 on one seed, with no stall by the check. `grid` 67 before these rules | It waited at [the wrong heir](#an-hour-at-the-wrong-heir), which is mended |
| `nights`, texts' p99 against its control | 2.5 times | Not measured, as it needs all the texts | |
| `calls` on `shore`, p99 | 12 | 2.7, 5.9 and 5.8 | A coast with one chain to its desks is bound by that |
| `calls` on `mesh`, p99 | 12 | 10, 25 and 20, of which only the last seed is fresh | Hidden senders around each desk, as in [hidden-terminals.md](hidden-terminals.md) |
| `calls` on `grid`, p99 | As 0.6.0 | 3.2, 2.4 and 3.7 with paced shedding, against 2.7, 2.6 and 3.0. Later calls took 6 to 8 before that, against 13 to 26 | One desk's channel is 80% busy on 21011. With no shedding, that seed gave 2.7 with two slots for what yields, and 6.8 with 16. No other seed was played both ways |
| The city, emergencies' p99 | 60 | 90, on one run | [Its one channel](rounds.md), on which perfect order would give about 70 |

**On real processes.** We played `calls` with 250 nodes, 8,000 residents and 2% of the texts, on a machine that other work kept full. All gateways of two districts died at second 90, one of them with a desk, half of their people walked to radio nodes, and they returned at 200. Every promise held and the check found no stall. The slowest took 90 s from its opening, which other emergencies' airtime excuses.

## A crowd that moves within a minute

**The whole of that story fails on 750 processes.** It is `calls` with 40,000 residents and all its texts. All gateways of the busiest desk's district and of the most populous other one die at second 90, and return at 170. Half of their people, 2,756 in all, walk to 40 radio nodes within 50 s. By the end at second 280, every promise held, but 42 emergencies and calls had waited for over a minute with a way open. With 0.6.0 it was 24. Each is one run.

As a control we played it on 750 processes with nobody walking, on the release's build and beside a busy simulator. That passes the check narrowly: the slowest took 58 s from its opening.

The simulator repeats it with the emergencies alone, and with the same slowest one. Played on for an hour, that story shows them all, and the slowest waits for 768 s. A trace of one of the two channels has it full from second 110 to the end, mostly with long batches in the emergencies' lane. Those that we read were notes, of one resident each.

Each shelter keeps to its own share of the air, but twenty share the channel. A note joins the emergencies after 10 s, and yields to them only within its own node's queue. The tests above spread their 1,000 walkers over ten minutes, so they never met this.

| trial, to second 280, with one seed | stalls |
| --- | --- |
| As it is | 44 |
| Nobody walks | 0 |
| Notes join the emergencies only after 300 s | 25 |
| A node hastens a note every 15 s, in place of 2 | 29 |
| A shelter says at once that it is crowded, in place of sending lone notes | 23 |
| The first of those, and a shelter is crowded after a tenth as many notes | 28 |

[Those switches](../experiments/large-runs/notes.patch) only halve it, so the lane is not the whole cause, and none was kept. We did not trace the rest. A share for the whole channel, and notes that merge on their way, were not tried. `known_issue_emergencies_pass_the_notes_of_a_crowd_that_moves_within_a_minute` shows it on 26 nodes in a few seconds.

## What is left

Where no member is a hub, no poll is counted for another, as it may have been spoiled at its addressee.

With the kind `stalls`, 6 of 150 fault seeds failed before these rules. We then let the check excuse a modem that had lost its record of duty, and 4 of 300 failed. A second reader showed that this excused far too much, so it was taken out, and about 4% are likely to fail. In 69225 a reader's keeper heard of her move only after 160 s. In 69235 the check takes a disk for healthy whose last slow sync has yet to end, and 69102 was not traced. So the kind is not yet a default.
