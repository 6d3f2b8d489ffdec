# What breaks first at 5,000 nodes

## The run

```sh
harbor scenario storm big --nodes 5000
harbor sim big --out out --until-s 420
```

That is 200 districts over 200 by 64 km, with 266,706 residents, 40 desks and 1.6 million messages. The
fiber is cut at 30 s. It ran on commit 583dc64, on a shared 32-core VM at a load of 50 to 230. We stopped it
at 190 s of the scenario, 40 s after the burst, having used 458 s of the main thread and 3.5 GiB. So this
file says nothing about the backlog's draining, the fiber's return or the promises at this size.

## 1. Emergencies get late as the burst goes on

Of 4,884 emergency texts that needed the radios, 448 (9%) took over 10 s, and 163 of those had not been
shown when we stopped. The median was 1.1 s. In the burst of the 750-node `storm-long` the same build had none over 10 s.

| distance between homes, along the grid | texts | median, s | over 10 s |
| --- | --- | --- | --- |
| under 25 km | 4,248 | 1.0 | 7% |
| 25 to 100 km | 404 | 3.8 | 21% |
| 100 to 200 km | 222 | 8.1 | 37% |
| over 200 km | 10 | 10.4 | 50% |

| sent in | 30 to 60 s | 60 to 90 s | 90 to 120 s | 120 to 150 s |
| --- | --- | --- | --- | --- |
| over 10 s | 0.8% | 5% | 12% | 18% |

We had guessed that distance alone would do it. It does bound the longest paths, but most late texts were
short-range and the share grew with time, which points to queues. A fixed share of messages goes anywhere in
the region, so the traffic that crosses a channel grows with the region's width while the channel does not.
The likely cause is that emergencies, their receipts and their repairs fill some channels. We did not trace one.

What should fix it, none of it tried:

- Route emergencies around channels that are full of emergencies. Their search ignores backlogs today.
- Scale the first repair of an emergency with its hops, and let urgent receipts yield on a full channel.
- Add capacity that grows with the region: a satellite or Wi-Fi link every few districts. No protocol
  gets a text across 30 radio hops in 10 s with certainty.

## 2. Ordinary texts all but stop on the radios

From 60 s to 150 s, 38 messages a second were shown between islands, emergencies included, against 6,931
within islands. About 41 emergencies a second were being sent between islands, so the radios carried little
else. Ordinary traffic holds back while emergencies keep coming, and here they keep coming on most channels.
That is as designed for a two-minute burst. A longer one would need a small guaranteed share for texts.

## 3. Route searches grow with the square of the region

Each node searches the whole region whenever its view changes, so the work in all is nodes times nodes.

| sample of the main thread | search | share |
| --- | --- | --- |
| 30 s early in the run, with links coming up and apps attaching | `harbor_routing::routes::Routes::search` | 33% |
| 25 s during the burst | the radio's `search::tree`, `Search::transmit` and heap | 11% |

A real node pays only its own share, so this hurts the simulator first. The fixes are to gather a flood's
changes into one search, and to search the radio graph by channel (200) in place of by node (5,000).

## 4. The simulator's single thread

The scenario played at under half of real time, and memory was about 0.7 MiB a node, apps included.
With 200 channels there are far more events in each instant than with 30, so the parallel windows that
[simulator.md](simulator.md) rejects might pay at this size.

No limit of a format was near: nodes, links and channels are numbered in 16 bits.

## At 1,000 real processes

The reference `thousand`, seed 1, on one 8-core machine, once for each commit. At f477f7b everything settled by 1,003 s. At bd933a0 all was shown, but two
texts from one radio-only resident to another were unconfirmed when the run ended at 1,200 s. One receipt was still queued, and nothing else. We guess that it waited
for a modem's duty, since receipts leave a tenth of it unspent, but we did not trace it, and did not run it again.

It settled at fe53ca1, by 914 s. But one run of `storm` seed 4 at 469e908 ended in the same way, with two texts between radio-only residents unconfirmed, and there no node
held a receipt. So that guess may be wrong. An app holds receipts back while its node reports a slow way that is no last mile, and a radio node never reports a last mile,
even when it knows of fiber. That is from reading, and is the next thing to try.
