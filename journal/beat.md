# A common beat on one frequency

## The problem

On `mesh`, where no member hears all others, the burst of `storm-third` took about 4,000 s at p99. The aim was 1,800 s, with a median of 800 s and first texts within 800 s. **All three are missed.**
What was built takes a sixth off the median, and little off the p99.

All runs are of the simulator on `sx1262`, one each, and differences under 5% are noise. Trials used seed 501, without the messages that need no radio. A script of ours read the histories, so the judge checked none of these runs.

## Where a perfect arbiter's gain comes from

We logged every frame from 400 to 1,900 s, before first texts had their own order.

| | contention | the arbiter |
| --- | --- | --- |
| Ordinary fragments on the air at once | 3.5 | 4.1 |
| Those that collided at their addressee | 11% | 4% |
| New text, and repeats, in kB | 1,396 and 284 | 1,787 and 184 |
| Later texts' share of the bytes moved by 2,400 s | 16% | 7% |
| The longest queue at 600 s, and the same one at 1,800 s, in kB | 49, 55 | 45, 10 |
| The burst shown by 2,400 s | 69% | 99% |

So idle air explains 17%, collisions 9%, and keeping later texts back 10%. The rest is starvation: links in the middle of the map stood still for 20 minutes.
The commonest spoiler had missed a grant because it was hearing another turn just then.

## Options

The last column is the share of the burst that was shown by 2,400 s. The first rows each add to the one before.

| design | shown |
| --- | --- |
| Contention | 69% |
| Long turns end on a common beat, and ask in order of age | 70% |
| They ask in order of length, wait and age | 76% |
| A winner may resume after an interruption, and an unfinished batch bids with its queue's weight | 81% |
| That, but no two neighbours receive at once | 80% |
| That, but short turns go only at the end of a bar | 78% |
| That, with bars of 62 frames in place of 38, or a longer time for asking, or asking in slots | 76 to 78% |
| An oracle that knows every queue picks each bar's turns, greedily | 84% |
| The oracle also searches for tighter packings | 81% |

The oracle stands for any schedule that gateways could agree on this beat, by radio or over Wi-Fi. It gained so little that we built neither that nor a schedule from the plan, which would know less.

After first texts got their own order, we tried doing without bars:

| design | median, p90, p99, s | first texts' median, p99 |
| --- | --- | --- |
| Contention | 1,453, 2,970, 3,984 | 718, 1,607 |
| The arbiter | 1,116, 1,799, 2,493 | 522, 943 |
| Turns of 24 frames, with no growing back-off and no lulls | 1,418, 3,462, over 4,100 | 855, 3,060 |
| Lulls that grow with newness, in four settings | 1,343 to 2,227, and at most 66% by 2,400 s, against 80% | 649 to 741, 1,463 to 1,686 |
| The beat | 1,154, 2,658, 3,903 | 601, 1,732 |
| That, with shorter turns on the last of the duty, and no bulk while older texts wait | 1,128, 2,723, 3,756 | 561, 1,688 |

## The result

| seed | | median, p90, p99, s | first texts' median, p99 | median to or from a house | emergencies' p99, in the burst and later |
| --- | --- | --- | --- | --- | --- |
| 501 | Before | 1,512, 3,191, 4,103 | 764, 1,718 | 644 | 7.8, 22.5 |
| | After | 1,223, 2,983, 3,931 | 679, 1,755 | 823 | 7.8, 25.8 |
| 7001 | Before | 1,471, 3,430, 4,243 | 710, 1,858 | 537 | 7.4, 14.9 |
| | After | 1,232, 3,172, 4,051 | 611, 1,883 | 829 | 7.4, 15.8 |
| 7002 | Before | 1,579, 4,084, 96.3% by 4,700 s | 797, 2,111 | 666 | 7.8, 25.2 |
| | After | 1,367, 3,562, 98.7% by 4,600 s | 703, 2,281 | 867 | 7.8, 20.7 |

Seed 7002 prompted the last change, so it is not fresh. Houses pay for the gain, as their short turns wait for gaps. They have 6% of the texts, and still wait less than the rest.
Alerts, calls and receipts on this map were not measured. MeshCore, which tells of no unread frames, keeps no beat, and none was tried on it.

## What bounds it

A linear program gave the shortest schedule that we could find for the routes that the burst took, at 300 B/s with no overhead: 1,550 to 1,620 s, or 1,300 s if neighbours may receive at once. The quiet for emergencies adds 130 s.
Asking and short turns take a quarter of each bar, and repeats an eighth of the rest. So 1,800 s needs better routes as well. With routes of its own choice, the program took about a sixth less time for each second on the air.

What has not arrived by 2,400 s meets the second wave of emergencies, and then the end of the middle gateways' duty. By 3,400 s those have spent 235 to 290 s each, and a quarter of the bytes moved are later texts.
The last texts then wait for the next hour, which is why the p99 hardly moves.

## What failed, and wrong guesses

- **Collisions are the loss.** The first beat halved them and delivered no sooner, as the same links starved.
- **The last fragments of a batch are a short turn like any other.** A queue of 40 kB then waited behind one fragment that never won the air.
- **A modem that says nothing for 15 s has failed.** One between two long turns has nothing to say for 18 s. If its frame was taken back at that moment, it also stayed failed for good.
- **A relay may use any bar that it can win.** On seed 7002 one spent its duty on later texts in its easy direction, and first texts for the other waited over an hour. Far newer texts now get only 30% of the duty.
- **Keeping texts on the borders' pairs would save detours.** It did, but those modems ran out of duty sooner, and houses' mail came later.
- **Taking emergencies within 7 s for one would save needless quiet.** Texts gained nothing, and the burst's emergencies went from 7.6 to 14 s.
