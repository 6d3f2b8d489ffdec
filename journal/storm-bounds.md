# What bounds the real storm's misses

Five stories of [a real storm](real-storm.md) miss their targets, and their causes had mostly been inferred. For `real-storm`, `nights` and `storm-crashes` we logged each bundle as it came to a node and left it. The other two were worked out from their histories and summaries.

Each figure is one run of a reference story on `grid` with `--modem sx1262`. Seed 801 is from 41d5d0da, and the traces and other seeds are from a build just before 167bbc9d. Every run that reached its story's end kept every promise. Only `storm-crashes` left anything unshown. Waits are in seconds.

| story | measured | target | what bounds it | can nodes do better? |
| --- | --- | --- | --- | --- |
| `real-storm`: texts' reach, p99 | 14,378, 3,468, 3,296 | 3,300 | Dark districts, phones' next looks, and gateways that die with their mirrors | Only the last |
| `nights`: the burst's p99 | 12,380 | About 4,400 | Such gateways, and then the survivors' duty | Down to about 5,600 |
| `shelter`: later texts' p99 | 5,766 | 4,500 | The duty of four modems | By sending fewer bytes |
| `storm-crashes`: unshown | 313 | 0 | The law on duty, after a lost disk | Only 13 of them |
| `pockets`: air, against its control | 1.49 | 1.2 | Receipts, and then travel | Yes |

## `real-storm`

We worked out from each timeline what an ideal network would give. In it, a text leaves once its sender is at a node that is lit, takes a fixed time between islands, and is shown at its recipient's next look at a lit node.

| `reach_normal_p99_s` | seed 8801 | 8802 | 8803 | 7203 | 801 |
| --- | --- | --- | --- | --- | --- |
| Measured | 14,378 | 3,468 | 3,296 | 6,868 | 3,240 |
| Ideal, at 600 s a crossing | 11,968 | 3,304 | 3,285 | 3,223 | 3,214 |

A text that misses one look waits 30 to 60 minutes for the next. So the target asks for crossings of about ten minutes, in the burst too, and leaves no room for any stranded text.

**A dark district.** On seed 8801 all four gateways of one district are dark for 2.7 hours, and its people keep looking at them. Even crossings that took no time would give 10,226 s. Emergencies' p99 is 10,121 s there, and 4.3 and 2.9 s on the next two seeds.

**A gateway and its mirror.** On seed 7203 no district is dark. Nearly all the burst's bundles that were still under way at 7,000 s lay on two dead gateways, 199 and 156 of them, where they had waited for closed phones.
One had lost both of its Wi-Fi neighbours 20 minutes earlier, and so had no mirror. The other's neighbour died 38 s after it, within the minute for which a mirror waits.

Their origins did send repairs. But those yield to all texts, and the two that we followed waited 10,300 and 8,400 s at one gateway. Dawn came first.

## `nights`

Of the burst's 35,713 radio texts, 1,641 were shown only after 10,000 s, when the first night ends. These are the places of the bundles that were on dead nodes at about 6,000 s. A train counts as one.

| where | bundles |
| --- | --- |
| Two gateways that died 28 s apart, after a third of their ring | 699 |
| A gateway that died after both of its neighbours | 119 |
| Relays whose hop before had died too | 90 |
| Relays whose hop before lived, and sent no shadow | 51 |
| Others | 12 |

Better holders alone would not meet the target. The other 34,072 texts have a p99 of 5,559 s, and 1,444 of them took over 4,400 s, where the target allows 357. Only 22 of the 40 gateways are lit that night, and 12 spent over 275 s in an hour, of the 324 s that a modem may.
The district with 699 stranded bundles has one gateway left, which is among those 12.

## `shelter`

Of the later texts over 4,500 s, 83% are on their way out of the shelter's district. Texts between people who never go there have a p99 of 2,256 s.

| hour | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Texts written on the shelter's island for others | 6,418 | 6,103 | 6,040 | 5,953 | 0 | 0 |
| Those shown | 3,940 | 2,729 | 5,025 | 5,616 | 6,231 | 973 |
| Texts shown there from elsewhere | 6,604 | 8,705 | 7,048 | 7,276 | 2,545 | 0 |

The island's four modems each peak at 286 to 289 s an hour, which is what texts may use. Their best hour only matches what is written in one. So the backlog of the first two hours, when they also tell of 5,000 visitors, never shrinks while people write. It reaches 7,200 texts, which is 70 minutes of sending.

The target needs about 2,000 fewer texts in that queue, or 9% of the four hours' duty. A refresh of 5,000 notes is 55 kB, which we reckon at 800 texts.

## `storm-crashes`

The story ends at 1,200 s. Played on, it shows every message by 9,760 s.

- 300 of the 313 are shown between 3,600 and 3,900 s, and none before. That is when modems that lost their [record of duty](duty-record.md) may send texts again. 263 were written at such a node with only a radio, for which [no fix is lawful](bugs/wiped_node_sends_no_texts.md).
- The other 13 were written at two gateways that lost their disks. In the six that we followed, the app submitted the text again, so it travelled as a repair, which gets no copy at a mirror. The next gateway then lost its disk too. The origin had no evidence of that, and probed at 9,500 s.

## `pockets`

This is the first whole run, on seed 8801. It took 127,458 s of air, and its control 85,418 s. The bytes are in kB.

| | texts | photos | receipts and handshakes | bundles' headers | notes | repair | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Control | 8,776 | 5,751 | 3,731 | 3,177 | 0 | 1 | 5,161 |
| `pockets` | 11,533 | 3,630 | 7,943 | 5,427 | 1,241 | 798 | 8,147 |

[We had blamed travel](closed-apps.md#pockets-misses-its-target), wrongly. By the timeline, texts need 1.06 times the control's radio hops if each goes straight to its recipient's next look, and 1.10 times by way of her home. Their bytes are 1.31 times the control's.
The largest part is receipts and handshakes, which double. By reading, a phone that is on for a minute can't hold a receipt for 20 to cover more texts or ride on a reply. That was not traced.

So no limit of the radios bounds this miss. The story also takes 28 minutes of one core, against an aim of ten, and its control takes 8.6. It has 356,000 attachments.

## Two changes

The figures above are from before these. Each column below has only the change that it names, on one build. We had traced seeds 801 and 7203, and the others are fresh.

### A refresh of notes waits behind a backlog (kept)

A shelter used to tell each keeper again after 30 minutes, and two hours after that. While the radios have a backlog it now waits up to four hours, unless a node on the way has been down. So a loss of notes that nobody sees is mended that much later.

| p99 | before | after |
| --- | --- | --- |
| `shelter` 801 and 8811: later texts | 6,198, 6,361 | 5,239, 5,558 |
| The burst's texts | 4,831, 5,101 | 4,903, 5,266 |
| Emergencies' reach | 3.3, 2.9 | 3.1, 2.9 |
| `real-storm` 8811 to 8813: texts' reach | 4,360, 3,575, 3,440 | 3,931, 3,548, 3,446 |

`shelter` was stopped at 21,000 and 22,000 s, with 4 to 26 messages still on their way.

### Shadows behind a gateway that has lost its mirror (taken back)

In ac7f1606, a gateway has shadows behind it while none of its neighbours by link has a route.

| | before | the hop before keeps shadows | apps' texts are shadows too |
| --- | --- | --- | --- |
| `real-storm` 7203, to 32,000 s: texts' reach, p99 | 6,042 | 3,831 | 3,972 |
| Seeds 8811 to 8813, to their ends | 4,360, 3,575, 3,440 | 4,687, 3,514, 3,441 | 5,175, 4,204, 3,474 |
| `nights` 801 without local mail: the burst's texts over 4,400 s | 3,321 | 3,391 | 3,519 |
| Those over 8,800 s | 1,997 | 2,055 | 1,761 |

We chose the last column on the traced seed alone, which was a mistake, as it loses on every fresh one. No manifest clears what an app brings, so we take needless copies to be the cause.
The middle column gains a third where such a gateway dies with mail, and cost 7% on one other seed. It deserves more seeds.

## Left to try

None of these was built or measured.

| change | for |
| --- | --- |
| A mirror passes a silent ward's copies to its own mirror at once | `real-storm`, `nights` |
| A resubmitted text gets a copy at each mirror, as a first copy does | The 13 of `storm-crashes` |
| A node holds a closed app's receipt, and drops it when a later one covers it | `pockets` |
