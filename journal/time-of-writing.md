# When a message was written, and who wrote first

Both add bytes to envelopes, so they were weighed together. The figures are sealed bytes in `harbor sim` on a 250-node storm with the fiber cut (the `shore` map, seed 1,
107,500 messages), before and after.

| purpose | before | after |
| --- | --- | --- |
| time of writing | 0 | 212,312 |
| first contacts | 122,817 | 239,733 |
| handshakes | 285,316 | 195,814 |

The time of writing averages 2 bytes as half of the messages never meet a radio. On the air, an ordinary text pays 1.

## The time of writing

A message showed when it arrived, less an age that nodes count only while they run. "Leaving the house now" looked fresh after hours on a dead node.

| option | bytes | verdict |
| --- | --- | --- |
| Nodes count their downtime | 0 | A Pi with no clock battery doesn't know it |
| Put the time under the tag only, and try each candidate | 0 | 256 tries are a tag of 15 bytes by another name, and every forgery costs them all |
| Unix seconds | 4 | A sixth of all the overhead that a text may have |
| A 20-minute slot, modulo 80 hours | 1 | Chosen for texts by radio. The age picks the period, and the place within the slot |
| A second, modulo 10 days | 3 | Chosen for the rest. A desk's queue needs seconds |

A short time has one danger: from a wrong clock it is noise, and would show a fresh text as up to 80 hours old. No range check can catch that. So it is written and believed only
by an app whose clock a gateway has confirmed. Gap expiries now count from it, where they used to be Unix times that a wrong clock could put years away.

Messages of version 1 have no time. A version byte would have doubled the cost, so the tag covers which it is, and only a conversation that began before the change tries both.

### Emergencies and calls

For a while they too had the 20-minute slot by radio, to save 2 B, and the test's limit for them was eased from 1 s to 1,200. That was a wrong answer: after a node's outage the age no longer
places a call within its slot, and a desk sorts its queue by that time. The limit is 1 s again, and calls have a test of their own.

| option | bytes | verdict |
| --- | --- | --- |
| A 20-minute slot | 1 | Up to 1,200 s off after an outage |
| A second, in 16 bits | 2 | It wraps after 18 hours at best, so a node that is down for a day makes an old call look new. Texts' slots also leave it few first bytes |
| A second, modulo 10 days | 3 | Chosen. A bundle lives 72 hours, which takes 18 bits. Every app reads this form already, so no format changed |

The 2 B cost nothing that six seeds can show. With `harbor sim --modem sx1262` on `grid`, stopped at 200 s, the mean `radio_emergency_p99_s` of `storm` (seeds 51 to 56) went from 3.75 to 3.70,
and the mean `radio_call_p99_s` of `calls` (seeds 71 to 76) from 2.90 to 2.61. Both changes are within the spread of the seeds.

### A date that comes round

A text that lay on a dark node for 80 hours, or 10.6 days, was shown as new. Solar nodes are dark for that long in a hurricane.

| option | bytes | verdict |
| --- | --- | --- |
| The sender's app sends a note of the whole date | A bundle for six texts | It was built, and is deleted. The app knows only of its own time off, and not of a node's |
| The node that was off says for how long | 0 for other texts | It needs a clock that a Pi lacks, and a field in every format |
| The tag also covers the date's round, modulo 128, and the reader tries each | 0 | Ruled out, as above: it is the tag cut by 7 bits |
| A date counts from that of the last confirmed text | 2 after three silent days | A restored reader has another anchor, and would show a fresh text as days old |
| One more byte, which counts rounds | 1, and 0 for a further text in a train | Chosen |

Slots now span 2.3 years and seconds 7.4. The last 370 days of each are read as a clock that is ahead, which leaves 480 days and six years of true age. That also ended a wrong guess: a sender who was days fast used to look days slow.
A desk's reply has a whole date, for 3 B more, as calls do.

### Blocks

What was written during a block is discarded by its age, and a slot can straddle the block's end. A text that had been discarded could then come again with a lower age, and be shown.
Discarding the whole slot would lose what was written just after the block. So the app remembers the numbers that it has discarded, and all between them. A text that first arrives after the block can still
be taken for a later one.

## Hiding a first contact's sender

| option | more bytes | verdict |
| --- | --- | --- |
| Mask the key with a hash of the recipient's key | 0 | Desks' keys are in the plan, and a home knows its residents' |
| Send the sender's scalar times the recipient's key, which the recipient can divide out | 0 | That product is their shared secret |
| The same with a second key on each card | 0 | A card could give a third resident's key as its second, and the sender would publish the secret that it shares with them. It also needs new cards and plans |
| A one-off X25519 key that masks the card | 34 | Chosen |

Of the 34, one is the form's prefix and up to one is the home at a fixed length. Handshakes named their sender too. Those between people who are sure to know each other now use handles, which is 31 bytes shorter than
before, and won back three quarters of what veils cost.
