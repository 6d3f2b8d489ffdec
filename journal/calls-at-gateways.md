# A call is one value, and only gateways move it

## The problem

In 0.4.0 seven agents could send a shown call again, each copy earned an answer and letters, and each message of a call travelled by itself. Testers, who were models, split one call between two desks.
In the `calls` storm a caller waited about four minutes at p99 to hear that a desk had her call.

## The design, and what was ruled out

The starting point was a sketch: a call is a value with a join, and the gateway of the last desk to show it moves it. A patch that only imitated its traffic had brought that wait to 29–51 s.
None of the options in this table was built, so their costs are estimates.

| question | chosen | ruled out |
| --- | --- | --- |
| How is a call moved? | By a join. The value lists its stops with a turn each, and the highest turn keeps it. Ordinary sync then carries it, whole | A bundle of its own that says "already shown". It needs a second acknowledgement and a second repair, and words that cross it need a third rule |
| Who has a copy? | Its stops and their mirrors | Every desk that IP reaches, which is 100 times the work with 200 desks |
| How are marks authenticated? | Always by signature, at 64 B by radio for the fifth of calls that are at two desks | A short tag under the call's secret. A gateway can't check that, so a forged close would stop it from moving the call |
| Marks for the call, or for each word? | For each word, so a word that crosses a close stays open, and 0.4.0's records need no guess | For the call, with the set of words that the mark had seen |
| What does the caller's gateway hold? | Only her sealed words, which it sends to the desk's gateway or heir as a question | A replica. Any resident could then put what she likes into desks' tables |

## The storm

These are `calls` on `grid` with `sx1262`, from the reference generator, with a tenth of the texts. Each cell has the p99 for later calls in seconds, the p99 until the caller knows, and the desks that show each call.
The p99 for the burst stayed between 1.9 and 2.7 s. Each row adds to the one above, and changes within a row were not measured apart.

| | seed 201, calls are taken | 201, none is taken | 202, none is taken |
| --- | --- | --- | --- |
| 0.4.0 | | 120, 287, 1.52 | |
| The first build | 17, 30, 1.21 | 24, 30, 1.29 | 29, 39, 1.37 |
| The mirror is an heir, hears of moves, and an heir says when a gateway has gone | 28, 28, 1.16 | 19, 27, 1.18 | 20, 27, 1.19 |
| Both steps for scarce radios, below | 25, 27, 1.15 | 8, 20, 1.18 | 12, 24, 1.19 |

In the first build the dead gateway's mirror took over 103 calls that their dispatcher had already brought to the next gateway. And the dark desk's calls were moved to the dead gateway, where they lay until a timeout, as radios find a loss only by sending.

I also dropped a first copy that waited at a dark desk once another desk had shown it. That caught only 4 to 27 copies in a run, and a dispatcher who came back no longer saw who had taken the call that had waited for her. It was taken out again.

## On fresh seeds

These are whole scenarios from the reference generator, played once each at b1447616 and judged by the reference judge. Every promise held. Each cell has the figure where calls are taken, and then where none is. The times are p99s in seconds.

| seed | a call of the burst is shown | a later one | the caller knows | desks |
| --- | --- | --- | --- | --- |
| 8601 | 2.3, 2.2 | 27, 26 | 51, 51 | 1.12, 1.15 |
| 8602 | 2.2, 2.4 | 7, 5 | 28, 22 | 1.14, 1.18 |
| 8603 | 2.6, 2.5 | 9, 10 | 32, 29 | 1.17, 1.21 |
| 8604 | 2.5, 2.4 | 26, 32 | 33, 30 | 1.09, 1.13 |
| 8605 | 2.8, 2.8 | 11, 5 | 40, 24 | 1.15, 1.19 |
| 8606 | 3.1, 3.2 | 29, 29 | 41, 30 | 1.13, 1.16 |
| **Mean** | 2.6, 2.6 | 18, 18 | 38, 31 | 1.13, 1.17 |
| Target | 3 | 30 | 45 | 1.25 |
| Mean of 7101 to 7106, when this design was new | 2.6, 2.7 | 20, 13 | 35, 28 | 1.14, 1.18 |

A short check had suggested that callers now know 8 to 17 s later. These means are 3 s later, which is well within the seeds' spread, but the two builds were not played on the same seeds. Nothing was changed.
On 8601 the slowest answers are those of one desk during the burst, and were not traced further. One call of 8603 waited 1,016 s, as the story puts its caller at the dead gateway.

## On the last seeds

Seeds 8611 to 8616 gave means of 5.2, 21, 41 and 1.39 at 1375a13b. In two of them [one desk's calls all rang at the next too](bugs/twin_sends_calls_on.md). These six are whole scenarios with that mended, and with the next section's change, which was chosen before they were seen. Each also gives its seed to the simulator, so that each has other keys. Every promise held. The cells are as above.

| seed | a call of the burst is shown | a later one | the caller knows | desks |
| --- | --- | --- | --- | --- |
| 8631 | 2.6, 2.7 | 13, 18 | 28, 26 | 1.17, 1.20 |
| 8632 | 3.4, 3.6 | 12, 5 | 37, 25 | 1.11, 1.15 |
| 8633 | 3.2, 3.0 | 8, 7 | 43, 42 | 1.15, 1.18 |
| 8634 | 2.8, 2.8 | 14, 7 | 32, 37 | 1.11, 1.15 |
| 8635 | 2.5, 2.4 | 21, 12 | 31, 23 | 1.13, 1.17 |
| 8636 | 2.7, 2.6 | 28, 23 | 34, 26 | 1.12, 1.16 |
| **Mean** | 2.9, 2.8 | 16, 12 | 34, 30 | 1.13, 1.17 |
| Mean at c2ccee56, without that change | 2.8, 2.8 | 16, 12 | 55, 31 | 1.13, 1.16 |

The whole difference is seed 8633, whose callers had waited 166 and 50 s. The twin's fix changed next to nothing on these seeds. Changes to other parts that landed just before e806519e are not in these runs.

Six more fresh seeds were then played whole at a6d1fe10, which has those changes.

| seed | a call of the burst is shown | a later one | the caller knows | desks |
| --- | --- | --- | --- | --- |
| 10501 | 3.96, 3.23 | 40, 7 | 43, 42 | 1.13, 1.17 |
| 10502 | 3.25, 2.55 | 6, 6 | 26, 24 | 1.08, 1.12 |
| 10503 | 2.60, 2.34 | 12, 9 | 38, 37 | 1.11, 1.16 |
| 10504 | 2.81, 2.73 | 12, 13 | 43, 42 | 1.13, 1.16 |
| 10505 | 2.57, 2.49 | 7, 4 | 27, 21 | 1.10, 1.14 |
| 10506 | 3.29, 2.50 | 29, 26 | 36, 28 | 1.15, 1.18 |
| **Mean** | 3.08, 2.64 | 18, 11 | 36, 33 | 1.12, 1.15 |

## A desk whose channel is full

With 1,000 nodes and `--satellites 0.1`, the slowest callers waited about four minutes for their answers. That story has 100,000 residents for eight desks, so the busiest get about 200 calls in the burst, most by radio. We estimate that those alone fill nine tenths of a desk's channel, waits for turns included.

A node hastened one answer in 2 s, and the rest waited for a lull. None came when the burst ended. A trace of one desk's channel, 40 s later, showed it still full, and most of what the neighbours sent was calls, far more than were then being made. We take those for reminders: an app sends an unanswered call again after a minute, in the answers' own lane, and several neighbours then contend with the desk's one modem.

These runs keep every call and emergency and 1 to 2% of the texts, and stop at 500 s. Each cell has three p99s in seconds: a call of the burst is shown, an emergency text is, and a caller of the first 400 s knows. Each row was played once, by itself.

| | satellites, 8620 | satellites, 8621 | `grid` 8614 | `shore` 72 | `mesh` 71 |
| --- | --- | --- | --- | --- | --- |
| Before | 5.1, 4.4, 86 | 5.4, 5.5, 136 | 2.6, 4.1, 41 | 54, 45, some never | 43, 58, 79 |
| The first reminder comes at 150 s | 5.1, 4.3, 78 | 5.8, 5.4, 106 | | | |
| One answer is hastened each second | 6.6, 4.5, 52 | 7.0, 10, 79 | | | |
| At 40 s an answer goes whatever the pace (chosen) | 5.4, 5.4, 48 | 8.4, 8.4, 59 | 2.6, 4.1, 42 | 55, 50, 128 | 43, 58, 79 |

The two that lost each change one constant, `REMINDERS` or `PACE`. The chosen rule does nothing until answers are late, and then costs the slowest emergencies up to 5 s. We accept that, as a caller who hears nothing sends a copy that is several times an answer's size.
No order of sending can meet both of that story's targets. That needs shorter calls, or a second channel at such a desk.

Calls on `shore` 72 and `mesh` 71 are far slower here, with or without the change, than the 18 and 9 s of [the first design](calls.md). That was not traced.

## A hotline that the plan doesn't list

The reference `hotline` lists no dispatcher, so its desk is an ordinary resident. On seeds 8601 to 8603 at b1447616 every emergency was shown, the slowest after 12 s, and the later ones' p99 was 6.2 to 6.8 s.
But senders saw "delivered" after a median of 28 to 38 minutes, and up to two hours. By reading, a node's pool for urgent receipts gives 20 bytes a second, the hotline needs over 60, and the rest end up travelling as bulk.

The pool is there because calls by IP can earn receipts by the thousand. Such floods are deferred at their origin, so an emergency that comes undeferred could pay its own bytes back into the pool. [That was tried later](slowest-emergencies.md#receipts-that-keep-up), and did little by itself, as the receipts also lack slots on a channel that is 70% full.

## Scarce radios

The first build passed the storm, and was far worse than 0.4.0 in the fault trials whose radios have 1% duty. In trial 31000321, eight calls cost 240 KB of notes on the air in 11 hours, where 0.4.0 spent 50 KB on all emergencies.
A late acknowledgement looked like a dead keeper, the takeover was a change, and each change went to every stop and made acknowledgements later.

| step | notes made in 31000321, KB | it settles after | 55100241 | 56000977 |
| --- | --- | --- | --- | --- |
| Before these steps | | A message is never shown | A receipt never comes | A receipt never comes |
| News of stops waits for IP, and a gateway that acts for a lost keeper moves the call on without first taking a turn itself | 227 | 33 h | 13 h | 13 h |
| Notes are 2 KB, and the wait before a repeat follows the way's duty | 28 | 11 h | 11 h | 14 h |

I had guessed that the full mesh was the cost. It was the repeats, as custody hardly ever loses a note. A wait that was proportional to the duty's toll then left a call for hours on a radio with 10% duty, so it now goes by the square.
Trial 51007570 settled after 15 to 18 hours over the last few builds, with no clear cause. Its test allows 16, and most of its air goes to news of routes and plans.

## An emergency text to the desks

In 0.4.0, `send --emergency` with no recipient was a text to each of three dispatchers. It stayed at a dark desk, and a dispatcher who was removed could still read it. Making it a call cured both, but a call doesn't say whose card it is from. The upgrade check found that a desk's script then missed it in `list CARD`.

| option | verdict |
| --- | --- |
| Three texts again, or beside the call | A removed dispatcher reads it again, and with both a desk has each emergency twice |
| Match the call's mailbox to the card | It costs nothing, but anyone can make a key with those 16 bits, and so write in another's conversation |
| A key and a short tag under the dispatchers' key, 48 B | One dispatcher could forge it for another |
| A key and a signature, 96 B | Chosen, and the only one built. The button's calls are not signed, and are as short as before |

The line stays in its caller's row of the queue, and is only listed in the card's conversation too. Moving it there would have split a call whose other words came from the button.

## What the model checker found

Three faults in the exchange between gateways, of which the seeded tests with whole apps had found none:

1. A gateway that learnt of a stop only from the last row of an exchange never told it of a word that had come meanwhile. This needs no fault at all.
2. A gateway died after telling one of two others. Those now compare their copies when they lose a gateway that had brought them news.
3. A late repeat of an old row replaced what was owed to a gateway that had since been wiped.

Every order of events with two faults did not finish in minutes. So the test plays every order with no fault, one fault with one event out of turn, and two faults in the usual order.

## Left open

A gateway that has no IP link has no mirror for its calls, as the second folder holds only mail.
