# Link state, and contacts over planned windows

## The problem

Two questions share one graph. Which link is best now, when 107 fiber links drop at once and nodes come back
with no disk and any clock? And, with no path up, is there one later? In the `ferry` workload a minute's call
at 10 Mbit/s carries 75 MB, and no path through the ferry is ever up from end to end.

Only one design was built. The alternatives below were set aside by reasoning, and have no measurements.
The ideas of earliest arrival, queued bytes, remaining volume and not returning a bundle to its sender are those
of CCSDS SABR, as the starting design summarises them. The standard itself was not opened.

## Link state

| option | verdict |
| --- | --- |
| Sequence numbers from a clock or a disk | Both are wrong after the faults that we must survive |
| Ageing and refreshing adverts, as OSPF does | Chatter on an idle network, and the two-ends check already hides dead nodes |
| Distance vector | A cut partitions the region, which is its worst case, and it can't answer "as if fiber were down" |
| Outbid your own old advert, and order ties by content | Chosen. No timer, no disk |
| Swap summaries when a link comes up, then only what differs | Fewer bytes, but one more round trip and message type. Not built |
| Swap everything | Chosen |

| IP nodes | bytes on a cut | bytes on the return | route changes at one gateway on the return |
| --- | --- | --- | --- |
| 150 | 3,228 | 865,848 | 13 |
| 1,000 | 24,988 | 49,236,810 | 69 |

That is 49 kB a node at 1,000 nodes, over fiber and Wi-Fi. It is quadratic, so summaries are the next step for a
larger region or a slow satellite link.

A returning link is not used until the peer has spoken. Otherwise the adverts held from before the cut say that the
whole region is back, and the backlog leaves the radio for a relay that may reach nothing. Flapping is damped by a
cost and not by a hold-down, since a hold-down longer than a link's good spells would never use that link at all.

## Contacts

- **Search over nodes, not contacts.** Windows repeat, so the next call is arithmetic and no contact list is needed.
  Plain Dijkstra on (arrival, hops) gets the tie-break wrong: it keeps only the earliest way to the port, though a slower
  way with fewer hops catches the same boat. So a later label survives if it has fewer hops.
- **A booking is one number for each call** and [lane](large-bundles.md#the-planner): when all that is booked will have left. It stands for both queued bytes
  and remaining volume, and time uses it up, so nothing has to be released.
- **Old news is not trusted.** A port that is cut off still holds adverts saying that distant fiber is up. Believing them
  would put texts on the ferry for places that it can't reach. Ignoring all distant fiber would strand an island whose
  ferry meets a healthy mainland. So there are two searches, and the hopeful one is used only if the sure one fails.
- **A miss is advertised.** If only the port knew, its neighbours would keep sending bundles back to it.
- **Clocks vote, and the link is the referee.** Setting the clock from a link's opening would let one late ferry corrupt
  a good clock.

In the tests, a one-minute call takes 71 bundles of 1 MB and the 72nd waits an hour. In `harbor sim`, on the ferry's
region with the fiber cut, 200 bulk messages of 500 kB between residents of its ports all arrived, none was refused, and
the slowest took 6,358 s. A port that lies behind the ferry is served on its next round, so two hours is the expected worst.

The reference `ferry` workload, seed 1, at commit `4ccd406`, against the same timeline with the ferry taken out of the region:

| | with the ferry | without |
| --- | --- | --- |
| Bulk between the ports' gateways, sent after the cut | 232 of 232 shown, all during a call at their port | 120 of 232 refused |
| Its wait, p50 and worst | 3,634 s, 6,711 s | 4,407 s, 8,397 s |
| Texts over the radios in the burst, p50 and p99 | 1,114 s, 2,421 s | 1,131 s, 2,457 s |
| Later texts over the radios, p50 and p99 | 814 s, 2,216 s | 800 s, 2,129 s |

Later texts were 2 to 4% slower with the ferry. One seed can't say whether that is chance.

## What was wrong at first

Every change voided every booking, on the theory that the node books again all that it holds. It does not book again what
it has given to the carrier, so any advert during a call made the call look empty. Bookings on an open window of our own
now last until that link drops.

## Not done

- A way that rides the ferry and then takes the radio. It could carry texts most of the way to districts without a port.
- Bookings are local. Two nodes can disagree about how full a third's window is, and the hop limit is what ends a loop.
