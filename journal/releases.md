# Each release against the one before

## 0.7.0 against 0.6.0

0.7.0 adds the register, triage, notices, updates and side turns, and ends the losses and wrong answers that 0.6.0 listed. [The changelog](../CHANGELOG.md) has the rest. **Most targets of speed were missed, and a hurricane's 5,000 nodes keep their promises but not their pace.** All testers and readers were models.

### The release's check

| check | result |
| --- | --- |
| A record of clients' requests against the promises | [Ten runs under load](checks/release-0.7.md), with 7,736 messages, gave no wrong answer. Mail was lost only when it was "in one place" and that place was destroyed. A starved gateway did not always let emergencies in first. One run was repeated after the later fixes but the last, which concerns split counties. Expiry, wrong clocks, full stores and phones were not covered |
| Fresh fault seeds | **Missed: 6,524 of the 10,000 were played,** 1,484 of them on the release's code. [43 failed](checks/seeds-of-0.7.md). Three showed ways to lose a message, and 33 of the 654 with the check of stalls failed it |
| Upgrading a running network from 0.6.0 | It passes. Following the changelog's steps showed that they were in the wrong order, and that a Pi's kit kept the old unit. Both are mended |
| Samples, fuzzers and installing | [Every earlier sample opens](checks/install-0.7.md). 21 fuzzers ran for 90 s each, and found one crash, which is mended. Four small parsers have no fuzzer. The demo ran from an archive and from a git URL, a few fixes before the release |
| `storm` on 750 processes, three times in turn with 0.6.0 | [Every promise held](turns.md#the-release-against-060). It takes 0.75 times the processor time and 0.43 times the flash. Emergencies take 3.4 s at p99 in both. "Saved" is worse, at 66 ms against 45, and so is the largest node, at 39 MB against 32 |

The last checks found five more losses and wrong answers: two in the register, one in the radio's custody, and two in split counties. Of the last two, one is open and the other has a rare remainder. So each new look still finds some, and more are likely.

### Losses and wrong answers

| target | verdict |
| --- | --- |
| Each known one is fixed, or is a limit that a second reader failed to refute | Held for those of 0.6.0, and [the limits](../docs/limits.md) have the second kind. **Three that were found since are open,** in which mail can expire although it had a way |
| The saved scripts and trials pass | Held, but for one script. Replacing the operator's key with no region file still drops the desks, which is [a stated limit](deputies.md). `region recover` keeps them |
| 5,000 fresh seeds lose nothing and give no wrong answer | **Missed.** 3,266 were played with those kinds. The fresh seeds of all kinds found three losses, of which one is open |
| The demo passes, and `storm` keeps every promise on 750 processes | Held |

### Emergencies while machines fail, and side turns

[The radio's targets](targets-of-the-radio.md) has every row, with its seeds and its bound. In short:

| target | verdict |
| --- | --- |
| The five stalls of 0.6.0 end within 60 s, and 10 at the median | The first held. One story's median is 25 s |
| `nights`, `real-storm` and `lost-radios` within 60 s | Held on `grid`, and for `lost-radios` on `shore`. The other two take 348 and 3,141 s there |
| Texts in `nights` within 2.5 times their control | Not measured |
| `calls` within 12 s | Held on `shore`. `mesh` takes 22 s |
| The city within 60 s | Missed, at 110 s, with no gain |
| 5,000 nodes within 10 s, and 4 s with satellites | Missed, at 15.1 s with 1% of the texts. With satellites and all texts it is 6.8 s |
| No text waits two hours with a way open | Missed in 3 of 200 fault seeds |
| A gateway serves 4,000 phones within a minute of its restart | Held, at 4 s |
| No known stall of an emergency, and none when a district dies on real processes | Missed. That run had 42 stalls, against 24 with 0.6.0 |
| Texts on the plain radio | Missed by 9 to 34%, with no gain |
| Texts with quicker rates alone | Missed by 1 to 3% |
| Texts with 16 side frequencies | Missed by 29 to 36%. The median is 3.9 times quicker than on the plain radio, where the aim was 5 |
| The same on poor paths | Missed by 1.7 to 2.4 times |
| Texts with side turns on `mesh`, and on `shore` | Held on `mesh`. Missed on `shore` by 3.3 times, with no gain |
| A tenth as many files are refused | Missed, at a fifth |
| Emergencies are no slower with side turns, which admitted no miss | Held on `grid` and `mesh`, and in `pests`, `siege` and `hotline`. **Missed on `shore`,** by 14% in the mean and by 78% on the median coast |

### A cheaper gateway, and 5,000 nodes

[turns.md](turns.md) and [five-thousand.md](five-thousand.md) have the bounds. Four of the five changes are built, and the first in part. The gain of three by themselves is unknown.

| figure | target | measured | verdict |
| --- | --- | --- | --- |
| The storm's processor time, against 0.6.0 | 0.4 times | 0.75 | Missed |
| A message's processor time and flash | 1.5 ms, 8 KB | 4.0 ms, 10.3 KB | Missed |
| A Pi has 5,000 phones back after a restart | 45 s | 29 to 31 s | Held |
| Its emergencies in a flood, and in that restart | 0.5 and 5 s | 1.7 and 7 s | Missed |
| The slowest message that needs no radio | 2 s | 3.2 to 8.7 s | Missed |
| Simulating `storm` on 5,000 nodes | 4,000 s | Over 10,000 s | Missed by over 2.5 times |
| The first hour of `front` | 30 minutes | About 50, guessed from its first 4% | Missed |
| `harbor design` for 5,000 sites | 15 minutes | 3 to 15 | Held. Its verdict was never compared with a whole simulation |
| "Saved" on 5,000 processes, p99 | 250 ms | 87 s, and about 1 s in most districts | Missed. Every promise held, and 1.9% were still unshown after 15 minutes |

### The features

| target | verdict |
| --- | --- |
| A look-up by phone number is true, and slows no emergency | [Held](register.md), on one seed of `storm-long` |
| A truck brings every text, and a flooded office keeps its desks | Held |
| An idle satellite link takes under 10 MB a day | Held |
| 30 real nodes pass both kinds of update under load, with a prepared phone offline | Held |
| A release that crashes is rolled back everywhere | Held, on five nodes |
| A solar county keeps every promise for three weeks | [Held](trucks.md) on 61 nodes and two seeds, with earlier builds. One text of 57,000 expired in each, and its sender was told |
| A newcomer follows the operator's guide | [Held](checks/engineer-and-advocate.md) |
| Triage, notices, the first screen, the map and the bell work in a browser, across a radio hop and a restart | Held |
| With 5,000 calls, the queue, a search and the map answer within 200 ms, and `harbor app calls` within 1 s | The queue, a search and the command held, at 112, 138 and 401 ms. **The map missed, at 210 ms.** [Drawing less](../experiments/lighter-map/README.md) gained nothing |
| `calls` on `grid` is no slower | Held over nine seeds, at 2.7 s against 3.05. The three with all their texts are 6% slower |

### The manual and CI

| target | verdict |
| --- | --- |
| docs/ has about 45,000 words | Missed by 8%, at 48,600 by `wc -w`, which counts the tables' marks |
| CI takes at most 25 minutes | Held, at 17.5 minutes on a fresh machine |
| No test fails only now and then | Each round of repeated runs still found more, among [the Rust tests](quicker-ci.md), [the browsers'](browser-tests.md) and the scripts. Three causes were in the product. All that were traced are mended, and more may remain |

## 0.6.0 against 0.5.0

0.6.0 fixes bugs, and adds no feature. [The changelog](../CHANGELOG.md) says what was fixed, [bugs/](bugs) has a file for each, and [the README](../README.md#known-issues) lists what is still open. Each round of testers, all models, still found new bugs, the last one three.

The last checks ran at ffd3d5e1, but for some of the seeds. One later fix, to [a wiped node's record of a former alerter](bugs/unlisted_alerter_sounds_after_wipe.md), had only its own tests.

| check | result |
| --- | --- |
| A record of clients' requests against 195 promises, by a model that wrote none of the code | 185 held, none broke, and 10 were not covered. The record had 5,357 messages, 523 calls, 83 alerts and 440 faults. An earlier run on more seeds had found [false reports](bugs/delivered_texts_reported_forgotten.md), which are fixed, and two bugs that are open |
| 9,900 fresh fault seeds, half with `borders` and `takers` | [11 failed](checks/last-seeds.md), three of them with a message that was never shown |
| `checks/upgrade` | It passed five times from 0.4.0 and five times from 0.5.0 |
| `harbor demo` | Every promise held |

This is `storm --modem sx1262` on 750 real processes, ended at 160 s. The builds took turns on an AMD EPYC virtual machine with 32 cores, with no real-time priority. Its host was short of processors in the first run of each. No run broke a promise.

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| Emergencies by radio, p99, s | 7.0, 3.6, 4.0 | 9.1, 3.4, 3.9 |
| The slowest of them, s | 15.8, 4.9, 4.9 | 18.6, 5.7, 5.3 |
| "Saved", p99, ms | 289, 41, 44 | 889, 45, 47 |
| Messages that need no radio, p99, ms | 269, 35, 39 | 1,347, 37, 190 |
| The slowest of those, s | 3.7, 1.9, 4.7 | 13.5, 2.8, 10.6 |
| Processor time, s | 1,818, 1,483, 1,517 | 2,062, 1,972, 1,904 |
| The largest node's memory, MB | 27.3 to 27.6 | 30.5 to 31.2 |
| The largest store, MB | 2.2 to 2.4 | 2.9 to 3.3 |

So the fixes cost about 30% more processor time. Most of that came with the last day's, probably with [the lists of unconfirmed messages](traces.md), as a build just before them cost 5% more than 0.5.0.

The slow messages that need no radio were all sent in the first seconds after the cut, between gateways whose way had been the fiber. A link is given longer to be silent after its node has run late, and 750 processes that start on one machine do. We take that for the cause, but did not confirm it.

## On the way to 0.6.0

This is the simulated `storm --modem sx1262` on seeds 1 to 3, alternately on an idle machine with 32 cores. Every run held, and left no text unshown.

| | 0.5.0 | f00efb6d |
| --- | --- | --- |
| Emergency p99, s | 3.72, 3.24, 2.98 | 3.05, 3.29, 3.25 |
| First texts' p99, s | 451 to 456 | 442 to 453 |
| The simulator's processor time, median and range, s | 505 (496 to 545) | 555 (529 to 563) |

This is `storm --modem sx1262` on 750 real processes, ended at 200 s. The builds took turns on an idle AMD EPYC virtual machine with 32 cores, with no real-time priority. Every promise held in each run.

| | 0.5.0 | a5007e2a |
| --- | --- | --- |
| Emergencies by radio, p99, s | 3.97, 3.44, 3.62 | 3.77, 3.64, 3.36 |
| The slowest of them, s | 6.5, 5.3, 5.2 | 6.8, 4.6, 5.3 |
| "Saved", p99, ms | 40, 40, 39 | 44, 39, 44 |
| Messages that need no radio, p99, ms | 45, 37, 34 | **196**, 35, **172** |
| The slowest of those, s | 5.6, 2.0, 1.9 | **10.9**, 2.9, **10.9** |
| Processor time, s | 1,535, 1,555, 1,619 | 1,592, 1,604, 1,643 |

These were played once each on a busy machine, at cbae07ec but for `calls` and the fuzzers:

| what | result |
| --- | --- |
| The simulated `storm --modem sx1262` | Every promise held, no text was unshown, and the emergencies' p99 was 3.5 s |
| The simulated `lost-gateways --modem sx1262` | Every promise held, and no saved text was unshown. 7,212 receipts were still on their way at its end |
| 1,500 fault seeds from 710000, with `borders`, `takers` and `travellers` | One failed, which was traced to [the checker](checks/label-taken-back.md) |
| Nearly all of 1,500 from 700000, with the checks of second disks, waits and accounts, among full stores, large files and changing quotas | 63 failed: 27 for second disks, 30 for waits, and 6 otherwise. Most of the first two groups led to fixes in the product or the check, and [the rest](../README.md#known-issues) are not traced |
| The simulated `calls --modem sx1262`, seed 201, at cd421a26 | Every promise held. The p99 until a desk showed a call was 2.3 s in the burst, and 26 s later |
| Each of the 15 fuzzers, for four minutes | One found [an overflow](bugs/huge_file_overflows_estimate.md) |

The later fixes' own costs are in their files in [bugs/](bugs). The largest are these:

- A gateway and its mirror each read up to 128 KiB a second while mail waits, to [find damage in time](bugs/corrupt_record_leaves_one_disk.md).
- A call between gateways is about 30 bytes and its caller's name longer, and 44 more for each reply.
- While a dispatcher is in another county, each change to one of her calls costs a letter to each colleague.
- On a scarce channel that is full, [marks and replies reach other desks up to twice as late](bugs/scarce_channel_spent_on_repeats.md).

`checks/upgrade` passed five times from 0.4.0 and five times from 0.5.0, with no failure, once the two bugs that it had found in replies were fixed. It passed once more from each at a5007e2a.

## 0.5.0 against its targets

0.4.0 is 2b729214. **Most figures here are from builds on the way to 0.5.0, and were not measured again on the last one.** Each linked entry names its build and seeds. Waits are in seconds, on `grid` with `sx1262` unless a row says otherwise.

| target | 0.4.0 | 0.5.0 | goal | verdict |
| --- | --- | --- | --- | --- |
| [Saved texts that are lost with their gateways](mirror.md) | 6,200 | 0 | 0 | Holds |
| The mirror's airtime, measured in `storm-third` | | 0.5% | 1% | Holds |
| "Saved" on real processes, p99 | 4 ms | 39 to 43 ms | 50 ms | Holds |
| [Emergencies on real processes](#storm-on-750-real-processes), the mean p99 | 3.70 | 3.94 | 3.5 | Missed by 13% |
| [Calls](calls-at-gateways.md): shown, later ones shown, and the caller knows, p99 | The last about 240 | 3.08, 18, 36 | 3, 30, 45 | The first misses by 3% on the last build. Six other seeds gave 2.9 a little earlier. All hold if no call is taken |
| Desks that show each call | | 1.12 | 1.25 | Holds |
| [`shelter`](real-storm.md): emergencies' p99 and slowest | 4,387, 9,008 | 3.0, 4.5 | 10, 60 | Holds |
| `shelter`: later texts | 37,723 | 5,558 | 4,500 | Missed by 24%, on one seed |
| `wiped-homes`: the slowest emergency | 5,766 | 1.7 | 10 | Holds |
| `busy-gateway`, against its control | | 1.05 | 1.2 | Holds |
| `nights`, against its control | | 5.0 | 2 | Missed by 2.5 times |
| `real-storm`: emergencies | 216 | 2.4 | 20 | Holds |
| `real-storm`: texts, three seeds | 15,097 | 3,931, 3,548, 3,446 | 3,300 | The mean misses by 10%, on seeds 8811 to 8813. Earlier seeds gave 3,564, 4,015 and 9,394, and [what strands texts](storm-bounds.md) is not cured |
| `lost-homes`: repair's share | 0.52 | 0.08 | 0.10 | Holds |
| A town on one channel: emergencies' p50 and p99 | 334, 499 | 44, 102 | 30, 70 | Missed by 46% |
| [`storm`, `hotline` and `pests`](slowest-emergencies.md#receipts-that-keep-up): emergencies, with apps that have been restarted | | Means from 7% quicker to 5% slower | No slower | Holds in `storm` and in the burst of `hotline`. The p99 is 13 to 14% longer in `pests` and later in `hotline`, and 3 to 6% longer in all three on [six other seeds](quicker-hop.md#like-for-like) |
| [`storm-long`](air-of-a-storm.md): texts' p50 | 1,192 | 1,015 | 750 | Missed by 35% |
| Their p99 | 2,074 | Over 2,750 | 1,600 | Missed by over 70%, and **worse than 0.4.0** |
| First texts' p99 | 2,038 | 1,159 | 750 | Missed by 55% |
| The same three on `mesh` | 1,458, 3,887, 3,653 | 1,362, 4,392, 1,889 | 800, 1,800, 800 | Missed by 1.7 to 2.4 times. The p99 is **worse than 0.4.0** |
| The same three on two seeds of `shore` | | 511, 4,511, 1,294 and 766, 6,113, 4,063 | 650, 2,000, 900 and 650, 4,533, 982 | Only the first median holds |
| [5,000 nodes](hurricane.md): emergencies' p99 | 11.3, thinned | 18, and 13 thinned | 9 | Missed by twice |
| The same with satellites | 5.7 | 5.1 | 4 | Missed by 28% |
| `calls` with satellites: shown, and the caller knows. One seed at 5,000 nodes, thinned | 5.1, 134 | 4.7, 96. Whole at 1,000 nodes to second 900: 6.8, about 245 | 4, 45 | Missed, as [a busy desk's channel is full](calls-at-gateways.md#a-desk-whose-channel-is-full). A later change took the wait from 86 and 136 to 48 and 59 on two thinned seeds of 1,000 nodes, and slowed their calls |
| `front` there: later emergencies' p99, thinned, to second 1,500 | | 7.2 | 8 | Holds only thinned |
| News, as a share of a channel | About 10% | 2.1 to 4.5% | 2% | Missed |
| A radio node's memory there | 30 MB | 27 MB | 16 MiB | Missed by 60% |
| Simulating that storm's first 400 s | About an hour | About 10 minutes | 6 minutes | Missed by 70% |
| `harbor design` at 5,000 nodes | | Unfinished after 50 minutes | It works | Missed |
| [`storm` on 5,000 real processes](slow-machines.md) | | Every promise held, with 0.5% unshown at the end | Every promise, to its end | Holds, in one run |
| Three counties keep every promise | | They do | | Holds |
| Twelve counties' emergencies, against one region's | | 1.254 and 0.90 | 1.25 | Just missed on one of two seeds, [with 1% of the texts](counties.md#emergencies-across-twelve-counties) |
| A neighbour takes only a fair share | | [Its flood and its oversized file are held to it](neighbours-share.md) | | Holds in the tests |
| Check-ins of 30,000 residents, p99 | | 933 to 1,036 | 1,200 | Holds |

`storm-crashes` and the crowded channel's throughput also miss, and [the real storm's entry](real-storm.md#where-each-figure-stands) has those runs. [storm-bounds](storm-bounds.md) has `pockets`, three more seeds of `real-storm`, one of which misses for emergencies too, and what bounds each miss. `storm-long` has no figure at 5,000 nodes.

The register of who is safe, the post office, staged upgrades, planning for dark days and a deputy's key were not built. No part of them is in the release.

### Fault seeds

The goal was 10,000 fresh seeds on the last build. 5,000 from 99000000 were played at 17ab1ac3, with the default kinds of fault, which leave out borders and dispatchers who take calls. Nine failed. Each is saved in `crates/lab/faults/tests/late`.
Another 1,000 from 99100000 were played at 1375a13b, with takers. Seed 99100106 placed a message out of order, and the rest passed.

These later runs had every kind of fault, and borders where it says so.

| first seed | build | played | failed |
| --- | --- | --- | --- |
| 101000000 | 41d5d0da | 3,000 | 5 |
| 101100000, borders | 41d5d0da | 1,000 | 4 |
| 102000000 | cd1c903a | 2,500 | 0 |
| 102100000, borders | cd1c903a | 1,200 | 2 |
| 103000000 | 51cab707 | Over 1,700, and then stopped | 6 |
| 103100000, borders | 51cab707 | Over 180, and then stopped | 3 |
| 104000000 | a6d1fe10 | 2,500 | 1 |

| seed | what failed | cause |
| --- | --- | --- |
| 99002339 | A message that could have arrived was never shown | Fixed. [Questions after an untaken call](bugs/questions_use_up_duty.md) never grew rarer, and took all of a relay's duty |
| 99001483 | No disk held a bundle as its custodian | Fixed. A mirror whose disk was full [erased a copy long after its ward had vouched for it](bugs/full_mirror_erases_last_copy.md) |
| 99001952 | A resident never saw an alert | Fixed: [its issuer's slow clock was put right while it waited](bugs/corrected_alerter_unheard.md) |
| 120000187 | A gap was marked missing within its lifetime | Fixed: [it took its expiry from a message of another life](bugs/reopened_gap_missing_at_once.md) |
| 47100145 | A message that could have arrived was never shown | Fixed: [two lives of an app gave their ratchets one id](bugs/twin_ratchets_share_an_id.md) |
| 99002783, 99002077, 99003084 and 99100106 | Order | Fixed: [the hidden gap of replaced check-ins hid a fork](bugs/replaced_check_ins_hide_fork.md) |
| 99001463 | A group's lists differ | [Fixed](bugs/group_lists_apart.md). A full gateway refused her requests for the list until her app gave up |
| 101000338 | A group's lists differ | [Fixed](bugs/group_lists_apart.md). An invitation came again after all the others had been put back to before the group |
| 102101145, from a later run | A group changed in a way that nobody had asked | Fixed: [a part of a list was taken for the whole](bugs/late_answer_rejoins_group.md) |
| 47000080, 101100485 and 101100627, with borders | A receipt or a message never arrived | [Fixed](bugs/county_gone_with_no_refuge.md). What was left of a county had no keeper |
| 101100551, with borders | Receipts waited for over a day | [Fixed](bugs/rolls_spend_a_neighbours_duty.md). A shelter's rolls spent a neighbour's duty |
| 99001680 | A gap stayed pending after its expiry | [Fixed](bugs/gap_pending_behind_undated_text.md). A sender whose clock was in doubt gave no date, so nothing told of a blackout |
| 99001985 | All settled only after 30 hours | Only late, and open. [Its one link is full](late-seeds.md#a-link-that-is-open-for-15-seconds), and carries a third of its rate |
| 101000941, from a later run | A text was reported expired within its lifetime | Fixed: [its device's and its gateway's clocks went back together](clocks-only-label.md#two-clocks-that-go-back-together) |
| 103000534, 103001116 and four more | A message stood in a wrong place, with a false sign of a restore | Fixed. [A fix for forks had caused it](bugs/replaced_check_ins_hide_fork.md#runs-that-overlap) |
| 103001097 | A message that could have arrived was never shown | **Open**, and not traced. 41d5d0da fails too |
| 103100184, with borders | A saved message was never shown | **Open**, and not traced. cd1c903a fails too |
| 103100080, with borders | All settled only after 37 hours | Open, and not traced |
| 104001930 | A gap stayed pending after its expiry | **Open**, and not traced. Its message lives for one second, and a replaced check-in follows it. 41d5d0da passes |

### The main job

At 51cab707, `harbor demo` passed, and the whole reference `storm`, seed 10411, kept every promise on 750 real processes, with nothing unshown or unconfirmed. The machine was busy with builds and fault seeds, so "saved" took 1.9 s at p99, and emergencies by radio 4.5 s.

### Upgrades

A black-box check upgraded five real nodes and their apps from each of the four earlier releases, with mail waiting everywhere. At 1375a13b no message was missing, doubled or out of order, but an emergency with no recipient was no longer in its sender's conversation, nor `plan` in the help. [Both are mended](calls-at-gateways.md#an-emergency-text-to-the-desks). From 0.1.0 it also misses three older changes, which the changelog lists.
It has since been run eight times from 0.4.0, on a busy machine, and passed once. The other seven failed only because the node with no links warned of an emergency that can't leave. By reading, that is a copy from the stick which has turned 30 s old before the check looks. 0.4.0 logs the same warning, though its one run against itself passed. A ninth run, at a97193aa, passed.

### `storm` on 750 real processes

**Every promise held in all six runs, but 0.5.0 refused four times as many messages as 0.4.0, and took 9% more airtime and 28% more CPU time.**

Release builds of 0.4.0 and of a8faa919 took turns on an idle 32-core AMD EPYC virtual machine, with a fresh `out` and no warm-up. Each played the reference `storm` on three fresh seeds, [cut at second 190](mirror.md#on-750-real-processes), and the reference checker judged it.
Six later commits changed the code, up to a6d1fe10, and some of them change what goes on the air. They were not timed here.

    harbor run in --out out --modem sx1262

| figure | 0.4.0, seed 10421 | 10422 | 10423 | a8faa919, seed 10421 | 10422 | 10423 |
| --- | --- | --- | --- | --- | --- | --- |
| "Saved", p50, ms | 2 | 2 | 2 | 15 | 15 | 15 |
| p99 | 4 | 4 | 4 | 43 | 43 | 39 |
| Emergencies by radio, p50, s | 0.881 | 0.876 | 0.853 | 0.931 | 0.904 | 0.915 |
| p99 | 4.015 | 3.593 | 3.487 | 3.882 | 3.906 | 4.025 |
| The slowest | 7.413 | 4.666 | 5.213 | 5.674 | 6.412 | 6.003 |
| Messages that need no radio, until shown, p99, ms | 34 | 33 | 35 | 41 | 35 | 76 |
| Refused, of about 242,000 | 225 | 211 | 219 | 854 | 850 | 895 |
| Airtime, s | 1,793 | 1,780 | 1,775 | 1,970 | 1,943 | 1,937 |
| The largest node's memory, MB | 24.1 | 24.4 | 25.0 | 27.6 | 28.9 | 29.2 |
| CPU time with the apps, emulator and checker, s | 1,401 | 1,351 | 1,375 | 1,761 | 1,806 | 1,715 |
| Time that the virtual CPUs waited for their host, s | 9 | 6 | 8 | 12 | 76 | 53 |

Emergencies' p50 is higher on every seed, and their p99 on two of three. Both builds miss the mean p99 of 3.5 s on these seeds. The host made a8faa919's last two runs wait longer, which may have added to their waits.
Every refusal was for overload, and none was of an emergency or of a message that needs no radio. We did not trace why there are more.

### Lost gateways

These are simulated runs (`harbor sim IN --out OUT --modem sx1262`) of the reference stories on fresh seeds. 0.4.0 played only the first seed. The reference checker found that every promise held in all eight, but it counts texts that were never shown apart from that verdict.

| story | figure | 0.4.0, seed 10401 | ac437748, seed 10401 | 10402 | 10403 |
| --- | --- | --- | --- | --- | --- |
| `lost-gateways` | Saved and never shown | 6,228 | 0 | 0 | 0 |
| | Refused, of about 66,000 | 30 | 210 | 203 | 216 |
| | Airtime, s | 20,785 | 20,566 | 21,321 | 21,795 |
| `lost-gateways-later` | Saved and never shown | 1,285 | 0 | 0 | 0 |
| | Refused | 34 | 211 | 203 | 218 |
| | Airtime, s | 23,305 | 19,980 | 20,532 | 21,227 |
| Both | "Saved", p99, ms | 12 | 39 | 40 | 42 |

The further refusals were not traced here either.

## 0.3.0 against 0.2.0

0.2.0 is 82f0390, and 0.3.0 is 0d3dfb5. They were built and run alternately, three times each, on a 32-core AMD EPYC virtual machine, with seeds that nothing was tuned on. The simulations had 8 of its cores, and the real processes the rest.
In the last run of 0.3.0 the host was busy, and `shore` 205 ran out of time, so that was played again elsewhere. Figures are in seconds.

| emergency p99 | | seed 201 | 202 | 203 | 204 | 205 | 206 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `grid`, real processes | 0.2.0 | 4.0 | | 4.6 | | 5.1 | |
| | 0.3.0 | 3.0 | | 3.6 | | 4.0 | |
| `grid` | 0.2.0 | 3.5 | 5.4 | 4.0 | 5.1 | 4.5 | 5.4 |
| | 0.3.0 | 2.6 | 3.0 | 2.7 | 2.7 | 3.2 | 3.2 |
| `shore` | 0.2.0 | 6.0 | 7.4 | 9.1 | 5.5 | 6.3 | 7.0 |
| | 0.3.0 | 5.1 | 4.8 | 4.5 | 3.4 | 3.9 | 5.7 |
| `mesh`, 250 nodes | 0.2.0 | 76 | 95 | 102 | 55 | 111 | 100 |
| | 0.3.0 | 7.1 | 9.7 | 7.6 | 5.6 | 9.4 | 12.9 |
| `mesh`, 750 nodes | 0.2.0 | over 150 | over 150 | over 150 | over 150 | over 150 | over 150 |
| | 0.3.0 | 12.2 | 12.5 | 15.6 | 13.8 | 15.1 | 12.9 |

| ordinary p99 | | seed 201 | 202 | 203 | 204 | 205 | 206 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `grid` | 0.2.0 | 2,813 | 2,704 | 2,701 | 2,785 | 2,693 | 3,020 |
| | 0.3.0 | 2,489 | 2,138 | 2,112 | 2,263 | 2,093 | 2,521 |
| `shore` | 0.2.0 | 7,845 | 7,900 | 5,517 | 6,149 | 8,271 | 4,447 |
| | 0.3.0 | 4,955 | 5,302 | **7,761** | **8,592** | 8,281 | 4,206 |
| `mesh`, 250 nodes | 0.2.0 | over 6,850 | over 6,850 | over 6,850 | over 6,850 | over 6,850 | over 6,850 |
| | 0.3.0 | 3,972 | 4,113 | 4,539 | 3,904 | 4,492 | 4,037 |

The ordinary median fell by a fifth on `grid` and `shore`, and by two thirds on `mesh`. But two coasts' p99 is 40% worse. [Texts in a storm](texts-in-a-storm.md#three-coasts-that-miss) tells why.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Emergencies' receipts on `grid`, p99 | 82 to 91 | 22 to 28 |
| `relay`, thousands a second | 265, 261, 264 | 253, 289, 245 |
| `hold`, MiB while handing over | 72.7, 74.0, 73.0 | 63.0, 64.2, 63.9 |
| `hold`, seconds to hand all over | 3.7, 3.6, 3.4 | 4.2, 4.2, 4.1 |
| The largest gateway and radio node in a storm, MiB | 16.3 and 14.8 | 20.4 and 17.9 |
| Seconds to simulate `storm-long` on `grid`, first two runs | 228 to 240 | 263 to 282 |

## On the way to 0.3.0

These are from before trains, deputies and the present price of duty. The two were built and run alternately on an idle 32-core AMD EPYC virtual machine, on seeds that nothing was tuned on. 0.2.0 is 82f0390. The simulator's rows are at 821eb23, and stop at 260 s.
The others are at a9820e0. Each figure is the emergency p99 of one run, in seconds.

| | | seed 101 | 102 | 103 | 104 | 105 | 106 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm`, `grid`, real processes | 0.2.0 | 4.7 | 4.6 | 4.9 | | | |
| | 0.3.0 | 3.8 | 3.5 | 5.0 | | | |
| `storm`, `grid` | 0.2.0 | 4.0 | 4.6 | 4.3 | 6.3 | 3.9 | 5.1 |
| | 0.3.0 | 3.7 | 3.3 | 3.6 | 3.9 | 3.8 | 4.1 |
| `storm`, `shore` | 0.2.0 | 6.0 | 3.7 | 7.6 | 11.0 | 6.1 | 6.1 |
| | 0.3.0 | 4.5 | 3.5 | 5.6 | 4.6 | 4.2 | 5.1 |
| `storm-third`, `mesh` | 0.2.0 | 134 | over 110 | over 110 | over 110 | 136 | over 110 |
| | 0.3.0 | 20.0 | 12.5 | 14.7 | 8.5 | 28.8 | 10.5 |
| `storm`, `mesh` | 0.2.0 | over 110 | over 110 | over 110 | over 110 | over 110 | over 110 |
| | 0.3.0 | 17.6 | 18.1 | 16.0 | 18.2 | 16.5 | 19.2 |

The seeds that we tuned on gave `storm-third` on `mesh` 8.5 to 18 s, so they flattered it. On real processes, seed 103's slowest emergency went from 8.8 to 12.4 s, and was not traced.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Ordinary p99 in `storm-long` on `grid` 102, 103 and 104, s | 2,940, 3,056, 2,780 | 3,262, 2,999, 2,781 |
| The same on `shore` 101, 104 and 105 | 5,409, 7,296, 7,819 | 7,024, 6,485, 8,116 |
| `siege`, later ordinary p99, s | 203 | 312 |
| `storm-crashes`, texts not shown at its end | 7 and 3, on seeds 1 and 2 | 447 and 318 |
| `relay`, thousands a second | 305, 264, 241 | 280, 257, 289 |
| `hold`, MiB while handing over | 71.8, 73.3, 74.3 | 63.7, 63.3, 63.9 |
| `hold`, seconds to hand all over | 2.9, 3.5, 3.4 | 4.0, 4.3, 4.0 |
| The largest gateway and radio node in a storm, MiB | 16.4 and 14.8 | 19.7 and 17.4 |

Ordinary texts gained nothing at full size, and one coast lost 30%. The rows for them were not alternated, as the simulator's figures don't depend on the machine. In `storm-crashes`, 0.2.0's simulator let a wiped node
keep nearly all its duty, which no real one could.

## 0.2.0 against 0.1.0

| at 5707d91, alternately on 8 cores | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| `relay`, thousands a second | 398, 424, 458 | 352, 284, 353 |
| `hold`, MiB while handing over | 60.5, 60.5, 60.3 | 71.5, 72.6, 73.1 |
| `hold`, seconds to serve again after SIGKILL | 0.96, 0.90, 0.86 | 0.41, 0.46, 0.39 |
| `apps`, messages a second of 2,500 offered, and acceptance p99 | 2,496 and 0.042 s | The same |
| `idle`, share of a core | 0.05% | 0.10% |

In 0.2.0's `storm-long` on `grid`, sealed texts were 52% of the bytes on the air, receipts 11%, bulk 9%, bundle headers 8%, resent fragments 6%, frame headers and tags 4%, news 4%, answers and polls 3%, and emergencies 3%.
