# Channels with little duty

## The problem

Seventeen of 10,000 [fault seeds](fault-simulator.md) left mail undelivered after 24 calm hours on a channel at 1% duty.
We had blamed repair, since its copies outweighed the first ones in 13 of them. That was a symptom. Seed 8075 put 6,616
frames on one channel for 10 messages of 474 bytes in all, and did not deliver them.

Counting each modem's frames by kind found the causes, which totals by purpose had hidden.

| seed | what the trace showed |
| --- | --- |
| 8075 | Two gateways asked a relay every minute whether it had room. Its 2,350 answers used up all that room |
| 6061, 899 | Two polls crossed. Both ends waited, gave up at one instant, and answered into each other, over and over |
| 4986 | The same at 50 kbit/s, where both ends then sent whole batches into each other. Duty played no part |
| 8175 | A gateway gave an emergency back whenever its duty ran out, and began it again as soon as one frame's worth returned |
| 7838 | Two gateways spent 901 frames on announcing their room, which changed with each announcement |
| all | Duty returned one frame at a time, and each went on a knock or a poll. A modem with none left was polled up to 48 times, and then taken for dead |

All of these rules were tuned where an allowance is 628 frames and a poll is a tenth of one. Here it was 9 to 95 frames,
and a poll often cost nine tenths of one.

## The choice

On a scarce channel every exchange should carry a piece of a bundle. Then a finite backlog must drain. Nobody asks or tells
about room, since a modem can count what it hears its neighbours send. Commit 84784fc had eight such rules.

The figures are for the 3,045 of seeds 1 to 10,000 that have a channel of at most 150 full frames an hour for each modem.
A trial's time is when its last message settled.

| design | failed | over 12 h, failures included | over 6 h | 97% within |
| --- | --- | --- | --- | --- |
| Before (dc32c3f) | 20 | 62 | 144 | 32,653 s |
| Neighbours' accounts, no asking, whole turns, crossed polls | 5 | 17 | 72 | 17,772 s |
| That, and second copies go last | 4 | 16 | 75 | 18,038 s |
| Without that, with larger batches and a graded wait after a miss | 5 | 15 | 69 | 17,564 s |
| And hidden senders fall out of step (chosen, b466a58) | 3 | 13 | 68 | 17,249 s |

The last three failures were loops and heirs. The last row came from a test of ours: two hidden senders ran out of duty
together, got it back together, and lost a whole turn to each other in most windows.

## What it costs

With no knock, an emergency may wait for one full frame in its own modem. A backlog moves on from gateways to radio nodes.
The reference workloads have no scarce channel. Answering a crossed poll first does change their histories: on `storm`
seeds 1 to 3 the emergency p99 moved by under 0.01 s.

## One set of rules for every channel

Those rules applied below a threshold of 256 frames, and went when the radio became a one-hop link. What they were for now follows
from airtimes, on any channel. A turn opens with a request only if it is several times as long as one. It waits for the duty to finish, or
for two thirds of its share. A bit in every frame says that its sender is nearly out of duty, in place of the neighbours' accounts.
[radio.md](../docs/internals/radio.md) has the rules.

The reserve for emergencies was a fixed 32 s. It now grows with what urgent traffic took in the last window, since a second wave takes the
same trunks as the first. That alone is not enough, as texts and bulk may by then have pushed the router onto other trunks. The second wave's p99 on
`storm-third --map shore`, in seconds:

| texts leave | seed 4 | seed 5 |
| --- | --- | --- |
| 45 exchanges (13 s) and 70% of the last window's urgent airtime, up to 20% | 10.8 | Over 1% not shown by 3,700 s |
| The same and all of it, up to 30% | 7.8 | The same |
| 90 exchanges and 70%, up to 25% (chosen) | 6.7 | 9.7 |

## Emergencies that waited for duty

| what we saw | cause | now |
| --- | --- | --- |
| With no record of duty, later emergencies took 926 s at the median | The reserve was an eighth of the 18 s that were allowed, so texts took 15 | The reserve follows the law's allowance, and texts get none of the 18 |
| Answers to texts used up the reserve | Senders kept sending to a modem that had stopped | It says that it is exhausted at half of the reserve, and gets no more texts |
| On one frequency, the slowest later emergency took up to 930 s | After each lost frame, the wait for an exhausted neighbour doubled from 2.4 s, and the router was not told | Emergencies retry as usual, and the first miss is reported. The slowest of ten seeds' took under 70 s |

The third was a side effect of the second: the flag came to be set long before the neighbour really had nothing left.

## Wrong guesses

- **Second copies should go last.** We tried it twice, the second time on 8,678 fresh seeds with such a channel: 14 took over
  12 h with it and 10 without, and the same two failed. Copies merge at the bottleneck, so their number is bounded already.
  The patch is in [experiments/radio-variants](../experiments/radio-variants/README.md). Only old emergencies' copies needed
  demoting, as they outrank first copies of texts (seed 4947).
- **Repair's budget should follow the slowest channel on the way.** It was not built. A sender can't know that channel when
  the recipient has moved.
- **A random rest after fruitless rounds would end seed 4986's lockstep.** With crossed polls left alone, its test still failed.
- **Answering first had settled crossed polls.** Seed 84305 showed the other half: the second poller then answered the stale poll, which
  ended its turn, and both began again. Of 6,000 random exchanges of long bundles on clean channels, 83 gave one up. With the random rest 89
  did, and with the stale poll dropped 5, each jammed for a while by a hidden sender.
- **The receipts in seed 101010 were receipts.** Nine tenths of their bytes were handshakes, which silence had prompted and
  which then lengthened it.

## Reserves that nobody needed

Fault trial 51007570 has a channel with 6 s of air in ten minutes, and its test allows 16 hours. It had swung between 15 and 18 with every change of the protocol, and one more byte on a text took it over.
A trace showed its modems spending about 2.5 s of the 6 while mail waited. Urgent receipts counted as a flood of emergencies, so their backlog throttled itself.
And second copies left a quarter of the allowance idle for texts that might come, which is worth an hour's wait where the window is an hour, but here saves ten minutes at most.

| hours until all had settled, on eight seeds of the simulator | mean | the test's seed | worst |
| --- | --- | --- | --- |
| 0.4.0 | 24.6 | 21.5 | 31.2 |
| Before | 17.6 | 17.2 | 19.7 |
| Only emergencies are a sign of a flood | 16.8 | 16.8 | 18.6 |
| That, and the idle part shrinks with a window under an hour (chosen) | 15.0 | 14.6 | 17.2 |
| The first, and an old second copy yields to nothing | 15.6 | 16.2 | 17.9 |
| All three | 14.9 | 14.6 | 16.8 |

The last rule adds nothing to the other two, and would let needless copies compete with texts.

The next changes to the protocol took the mean back to 16.2 hours. A trace showed that the late text had passed through the very node at which its recipient was attached, after two hours, on its way to her home.
A relay now shows such mail to her as a spare, and still sends it on, as she may only share its hint. That gave a mean of 15.5 hours, and 14.8 on the test's seed.
The trial is still near its limit. For its first seven hours, about 10 kB of notes between the desks' gateways go before every text, as each pair of them tells the same news over the same channel. Telling it once for each channel was not tried.

## Requests and waits

The same trial went over its limit again, when a text's wait for company began to end as the channel falls silent. That had cost twelve busy RNodes 120 s of 1,200.
A trace showed the busiest modem spending about 19 s an hour of the 22 that texts may have, and a twentieth of that on requests and grants.

| hours until all had settled, on eight seeds | mean | worst |
| --- | --- | --- |
| Before | 15.1 | 16.1 |
| A turn waits for half of its share, and not two thirds | 15.0 | 18.7 |
| No request where it takes a third of a frame | 14.2 | 15.5 |
| Both (chosen) | 13.6 | 14.5 |
| Both, but it waits for a third, or for a sixth | 13.7, 13.4 | 15.9, 14.4 |

## Copies of stuck calls

The trial then took 19.1 hours, once apps [enrolled](enrolment.md) with only three of its five desks. Its 8 calls were sent on 158 times, as each copy that waited for duty made another, and notes between desks took a third more bytes.
One copy for each desk from each node gave 17.2 hours. Making none that would wait for the same radio hop gave 16.0. Apps now also enrol with every desk where there are at most six, so that calls there carry no names.
The test's seed then takes 13.6 hours. Eight seeds take 15.0 on average and 16.8 at worst, so the trial is still near its limit. Desks' notes still go pair by pair.
