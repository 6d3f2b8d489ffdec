# A full gateway hung when it restarted

## The problem

A model restarted a gateway with 4,000 phones and 100,000 waiting texts. In three runs of three it used up its files and stopped answering. Its trials found four causes.

| cause | what its trial gained alone |
| --- | --- |
| An evicted phone's task kept its place in the driver's one queue | The gateway recovered, with 70 s of CPU |
| Every unanswered text was looked at in every turn | 6 s of CPU |
| There were 4,096 seats | 5,000 attached |
| Phones were let in faster than they were answered, so they gave up and began again | A machine ten times slower had 2,000 back in 36 s |

A priority queue for emergencies gained nothing there. We infer why: a task that waited for the queue read no further, so its emergency never reached it.

## The options

| option | why not, or why |
| --- | --- |
| The four trials as they were | Links, pings and emergencies would still wait behind one packet from each phone, at every step |
| A digest in place of resubmission | It would save most of the work, and is speed and no cure: any flood fills the same queue. Not built |
| Two channels, by urgency | A request could pass an earlier one of its own app, whose answers give messages their order |
| A line for each connection, which the driver takes from by rank | Built, in `node/daemon/src/inbox.rs` |

A long line is held back by withholding pongs, and not by ceasing to read. The app's window then shuts for texts and stays open for emergencies, and an empty pong every 2 s keeps its link alive. [The count of machines](saved-says-where.md) replaced the look at every text.

## What it gave

These are single runs of `harbor bench restart`, on a development build and a machine whose load was over twice its 32 cores. The load generator had four or five threads, and may have bounded both.

| | all served | the slowest emergency, from its app's attaching | links lost | gateway's CPU |
| --- | --- | --- | --- | --- |
| Lines and paced arrivals | 40.7 s | 1.2 s | 0 | 15.3 s |
| The backlog also yields while phones wait outside | 31.4 s | 1.3 s | 0 | 14.8 s |

A phone can't say that it has an emergency before it is let in, so it waits its turn at the door. Nothing was measured on a slow processor, or by data channels.

## What failed

The benchmark first restarted the gateway on its old port, and took 64 s for 1,000 apps. We took that for an app that had dialled the free port from that very port, and so kept it for a minute. With a new port it took 7 s.
