# Physics for side turns

**The problem.** A trial made a storm's texts 2.8 to 5.2 times quicker by moving each turn to another frequency and a quicker rate. But it had four oracles. Links knew their rate and lost 5% at any rate, every channel had side frequencies of its own, modems on one mast never disturbed each other, and a modem that came home sensed a frame that had begun. A design that was built on those would have been tuned to a radio that doesn't exist.

[lab.md](../docs/internals/lab.md#paths-and-side-frequencies) has the rules that replaced them. No link was measured, so every figure in them is assumed.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How strong is a pair? | The trial's two models and its own draw of each pair's shadow, so that its floors still apply | Letting a shadow take a pair below the signal at the range. The plan would then name neighbours who can't hear each other, which is a fault of the survey and not of side turns |
| Does a strong link lose less than 5%? | No. The channel's `loss` stays, and fades add 2% at the range | Loss from the signal alone. Strong links would lose nothing, and that gain would pass for one of side turns |
| How does a signal fade? | As a function of the seed, the pair, the frequency and the time | A chain for each pair, which is 280,000 states for 750 nodes, and draws in an order that depends on the traffic |
| What spoils a frame aside? | The sum of all others on that frequency, by their strength at the receiver | Any overlap in range, as at home. It can't express a quieter sender, which is the real cure for a crowded frequency. So a dial also has a power |
| Is another channel's frame heard? | Yes, and sensed | Counting it only as noise. A real chip would hand it up, with member numbers that mean someone else |
| How far does a mast block? | Wholly | A leak that raises the noise. That needs the antennas' isolation, for which we found no figure |
| How is it played? | On one thread | Shards, with a window of the 1.3 ms in which a frame at SF5 is sensed. Hidden members and masts are felt sooner than any window |

With no paths and no side turns, nothing is drawn differently. `village` gave the same history byte for byte before and after, on `ideal`, `sx1262` and `rnode`.

## What the masts cost

With every modem at home, the new physics alone slows the burst's emergencies. These are their waits in seconds, at p50 / p90 / p99, in `storm-long` on seed 2101 with its texts left out. The variants were made by editing the model.

| physics | `grid` | `shore` |
| --- | --- | --- |
| The brief's | 0.76 / 1.51 / 2.64 | 0.59 / 2.31 / 4.03 |
| Usual paths and fades, with no blocking | 0.74 / 1.52 / 2.79 | 0.60 / 2.50 / 4.70 |
| A mast keeps its other modems only from reading | 0.79 / 1.71 / 3.19 | 0.72 / 4.43 / 9.02 |
| It keeps them only from sensing | 0.79 / 1.78 / 3.19 | 0.70 / 6.01 / 13.54 |
| From both, which is `--paths usual --at-home` | 0.86 / 2.09 / 4.39 | 0.89 / 25.85 / 46.17 |

We had expected the lost frames to be the harm. The lost sensing is as bad or worse, and on the coast the two together are far worse than their sum. **This is no cost of side turns.** A real site with two modems would meet it on any plan, and the brief's radio hides it.

## The modem's side

**A retune is in order with the frames.** The trial's took effect once no frame was bound to go, so the duty gate could charge a held frame at one rate and send it at another. Now each frame keeps the dial that it was given on. That also lets a receiver queue its grant and its move at once.

**One record covers both sub-bands.** A second file would have needed its own marks, its own following of a port from channel to channel, and its own handling of a failed write. When a plan moves the side frequencies, both allowances start from the greater of the two records, as either may now be where the other was.

**MeshCore gets no side turns unasked.** Its firmware at 0ec9083 sets the frequency and the rate while the chip is receiving, and no command restarts reception. Other drivers for the SX1262 go through standby first. If a board goes on listening where it was, a modem that has come home is deaf until it next sends, and so misses calls. `harbor radio test` therefore has the receiver speak last at home before each turn. Had the two modems only taken turns to send aside, such a board would have passed.

**Side turns were off until [heralds](heralds.md).** They may not slow emergencies, and that had not been shown. In the sample county under `us915`, the emergencies' p99 went from 2.8 to 8.3 s. We did not split that between the masts and the turns.

**Side frequencies are nobody's home.** Emergencies go at home, so `sign` keeps side turns off every channel's own frequency in the region, and not only off those in earshot. In Europe that can leave a channel with quicker rates alone.
