# Serving a shelter's phones

One phone worked, and a crowd did not. 60 phones with a round trip of 30 ms took 104 s and all finished at the end, because the whole gateway
sent two pieces of 14 kB a round trip. That limit existed to keep downloads from filling the access point's queue, where mail would wait ([phones.md](phones.md)).
All times here are from unoptimised builds on a 32-core machine at a load of 17 to 50, so they compare designs and no more. docs/reference/phones.md has today's figures.

## One window that follows the queue

| option | outcome |
| --- | --- |
| More pieces at once | Any fixed number is too many for 5 Mbit/s or too few for a long round trip. Not built |
| Leave it to TCP, with a few downloads at a time | Cubic fills a deep queue with one download, and BBR is a module that a Pi may lack. Not built |
| One window for all downloads, steered by the delay that the kernel measures, and shared in order of arrival | Chosen: 0.97 s for the 60 phones. At 50 Mbit/s the first had its page in 0.8 s and the last in 13.2 s, 1.15 times the link's limit, with a median of 28 ms in the queue |

The order is by address and not by request, as a page is some 70 files. A phone that can't use the window leaves it to those behind, so a stalled reader costs 32 KiB of the kernel's memory and no time.

Delay is a treacherous signal, and the first version trusted it three ways too far.

- A phone that connects while the queue is full takes the queue for its own distance. So a full window pauses for 50 ms each second. With a pause every 600 ms, 60 phones at 5 Mbit/s took 1.24 times the limit.
- Beside 3,000 stalled readers, the new phone took 0.5 to 0.7 s in seven runs and 13.7 s in one. We believe that delayed acknowledgements held the window at its least, but never caught it again. A late acknowledgement of a last segment no longer shrinks the window.
- Our own distant phone took 5.6 s, while on another 200 ms link the same build took 20 s. There the kernel had seen one round trip of 37 ms, so every usual one looked like a queue. A crowded Wi-Fi does just that.
  Delay that stays when the window is at its least is now taken to be somebody else's, and that link takes 7 s. The wrong guess was that the machine's load caused it.
  Believing the first such sample mistook a crowd's opening burst for it, and left a median of 114 ms in the queue at 5 Mbit/s, so it must now last two round trips.
  Letting the estimate fade by 3% a second used only half of a crowded link in the window's model, so it is dropped whole after 30 s.

The page now fetches the engine while the worker's scripts load, which took our distant phone from 5.6 s to 4.6 s. The scripts were bundled later ([phones.md](phones.md)).
SQLite's full-text search, which nothing used, was 70 kB of the first load.

### A queue of 25 ms is still a delay

A text makes two round trips, so downloads cost it 50 ms or more.

| design | result |
| --- | --- |
| A target of 4 ms and a least window of two segments, on every link | Fine in the window's model. With real sockets at 5 Mbit/s and 30 ms, the median queue grew from 19 to 47 ms, and a phone beside stalled readers took 2.8 s. We believe that the kernel's smoothed round trip made our own queue look like somebody else's |
| The target and the least window follow the round trip, from 4 ms and two segments up to the old values | Chosen. Beside 50 downloads a near phone's text took no longer in one quiet run and 33 ms longer in another, where it had taken 96 ms longer. A phone 30 ms away still meets a queue of about 30 ms |

The short window uncovered an old fault. One phone's requests were served in the order of its connections, so its worker's script waited 2 s behind the engine. Now the least that is left goes first.

## The text model

A desk's answer waited for 4.2 MB, because the phone held back all mail until it had the model.

| option | outcome |
| --- | --- |
| Fetch only the parts of the model that a text needs | It would show the words to anyone on an open Wi-Fi, in many round trips. Not built |
| Store the packed text, and show it later | The answer still waits, and its sender is told that it was delivered. Not built |
| Don't use the model for what must not wait | Chosen. A sender knows that its contact is walk-up. The phone opens each delivery, and leaves with the gateway only those that need the model |

## Silent connections

4,300 silent connections took every place, and an emergency waited 28 s for them to time out. A limit for each address would refuse a shelter behind one router.
So nothing is limited until the places are full, and then a connection that has not spoken gives way, from the address with the most. The same rule serves the pages.

## Files for 2,000 apps

| step | at most, MiB | apps idle | apps gone |
| --- | --- | --- | --- |
| A window for each app | 401 | not measured | kept |
| One window of 8 MiB for everything over 10 KiB | 85 | 85 | 85 |
| `malloc_trim` every 10 s | 86 | 70 | 20 |
| WebSocket frames of one segment, as the library's buffer never shrinks | 62 | 49 | 20 |

The gateway had 20 MiB before. Another allocator would also give memory back, but would change every other figure of the program, and was not tried.

Over data channels the gateway kept 106 MiB for as long as the apps stayed. A heap profile found none of the files' bytes, and 45 kB for each channel. Of that, 11 kB is the room that the SCTP library's
two send queues grew to and keep, and 8 kB was empty slots in our own queues, whose items are now boxed. A smaller send window would shrink the first, but would slow every photo, and was not built.

## Unsafe code

`TCP_INFO`, `malloc_trim` and registering a SQLite file system have no safe wrappers. The first was once reached through a macro of `nix`, which hid the unsafe call from the lint without making it safer.
Now `harbor-system` and `harbor-wasm` deny unsafe code, and except these three calls by name.

The file system keeps the library's old format on disk. A walk-up phone moves between gateways of two releases on one origin, and with a new layout the old page would have found no store and made a second identity.
The test of a released store found that a walk-up phone without its reserve could not migrate. It is now lent room until its first commit.

The full-phone test failed now and then for a walk-up phone in Chromium. We blamed that loan, wrongly. Since the reserve grew to 6 MiB ([phones.md](phones.md)), 15 more runs in a row have passed.
