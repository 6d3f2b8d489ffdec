# Putting the worst call first, and sharing calls among desks

**The problem.** A model that tried release 0.6.0 as a dispatcher would, with 301 calls, found a trapped child 292nd in the list. A row hid "not breathing" between its caller's first and last words. And a call stayed for an hour at a desk that was staffed and took nothing, while another desk was idle.

## The caller's choice

| where it goes | why, or why not |
| --- | --- |
| In clear, so that nodes serve a life first | Every relay would learn who is dying, and everyone would tick it to go faster |
| In the call's form, which only the tag says | It costs no byte, but a desk would try 36 tags in place of 3 for each forged call |
| In the five unused values of the first byte | It costs no byte, but leaves no room for another flag, nor for a signed call |
| **In one more sealed byte, only when there is something to say** | Chosen. The same byte says that a call has waited on its phone |

Only the last was built. A call with no choice ranks above those that can wait, so not choosing is safe.

## Ranks and notes

Each is a sealed remark in the call's value, so it moves, merges and is restored as replies are, and no gateway had to change. A rank names the words that its dispatcher saw. A rank for the whole call would have buried "he has collapsed" under an earlier "can wait". Ranks are ordered by a counter and not by clocks, and of two that were made unawares the more urgent stands.

A statement of marks replaces the one before it, so a desk that heard only of a close had no time for the take. Sealing a remark beside every mark would cost about 45 bytes each. A mark is instead written down only as it is replaced, which saves the last of each word.

## A desk that has room

| option | why, or why not |
| --- | --- |
| Move any call on after a few minutes | In a storm every desk is behind, so each call would visit every queue, at a whole call's airtime for each |
| Each desk tells all others its queue | It costs the square of the desks, all day |
| **A busy desk asks once, and each other answers when it has room** | Chosen. While all are busy it costs one note for each pair in 20 minutes, and no call moves |

Only the last was built. Gateways can't read ranks, so the oldest calls move. Dispatchers take the most urgent first, which leaves the right ones.

**A wrong guess.** A touch of the page in the last minute seemed the sign of a person, as it is for a desk that has calls. But an idle dispatcher has no reason to touch it, and hers is the desk that is wanted. So a touch counts for 15 minutes, and a desk whose app merely runs answers once the question has stood for as long.

## Crews

| option | why, or why not |
| --- | --- |
| The plan lists crews, and their answers are words of the call | Any desk would hear them. But a county would need a new plan for each volunteer with a boat, and gateways would treat each answer as a caller's word that needs a person |
| **A crew is any contact, and a job is an emergency text with a part that numbers it** | Chosen. The dispatcher's app copies each answer into the call's log |

Only the second was built. Its cost is that an answer waits while the app of the dispatcher who gave the job is off. An answer travels as an emergency, since texts can take an hour in a storm, and it sounds no alarm if it matches a job that went to that contact.

## 5,000 calls

`harbor app calls` took 58 s for 5,000 calls in 0.6.0, as each conversation looked through every call for signed ones. These are from a dev build on a 32-core machine that other work had loaded, with one real call's rows copied 5,000 times into a desk's store. They are two runs each, and no controlled comparison.

| after | `calls` |
| --- | --- |
| An index of the signed calls | 4.0 and 5.8 s, at a load of 85 |
| Asking for a thousand messages at a time, without their conversations | 1.5 s twice, at a load of 47 |

In the second run a page of the queue took 85 to 113 ms, a search 12 to 18 ms, and the plot's data 45 to 64 ms.

With 5,000 real calls, a search and the return to the queue each asked again for the queue's first page, which they can't change. The page now keeps it. The machine's load was over 100, so these are milliseconds of processor time in a dev build, for the app and for the page's thread, in the two seconds after each act. They are the better of two runs.

| | before | after |
| --- | --- | --- |
| The queue | 95 + 117 | 7 + 80 |
| A search that finds one call | 139 + 35 | 43 + 19 |
| One that finds all | 198 + 119 | 96 + 78 |
| The map | 52 + 118 | 40 + 118 |
| `harbor app calls`, for the app and the command | 249 + 329 | 245 + 315 |

The target is in wall time, so the release build was then timed on an idle 32-core AMD EPYC virtual machine with Chromium 156. The command was `CALLERS=5000 node --test browser/crowd.test.js`, in three runs of three rounds. Each time is in milliseconds, and includes the driver's own steps.

| | target | first run | second | third | median |
| --- | --- | --- | --- | --- | --- |
| The queue | 200 | 110, 132, 142 | 108, 112, 123 | 110, 144, 100 | 112 |
| A search | 200 | 123, 134, 186 | 129, 145, 138 | 141, 114, 150 | 138 |
| The map, with its roads drawn | 200 | 187, **210**, **226** | 145, **206**, **238** | 181, **254**, **255** | **210** |
| `harbor app calls` | 1,000 | 369, 521, 401 | 393, 427, 383 | 568, 387, 569 | 401 |
| Opening a call | | 117, 39, 41 | 128, 37, 40 | 79, 50, 56 | 50 |
| Taking it | | 202, 181, 204 | 209, 196, 193 | 228, 224, 210 | 204 |
| A reload | | 383, 326, 329 | 327, 355, 320 | 577, 408, 397 | 355 |
| The export | | 2,130 | 2,355 | 2,542 | 2,355 |

The map misses in six rounds of nine, by up to 55 ms, and never in a run's first round. That was not traced. The plot draws every caller once before its roads are ready and once after, which is where I would look.

### Drawing less

These changes are not in the product. They are kept as [a patch](../experiments/lighter-map/README.md), which "new" means below.

The plot was traced with 5,000 made-up callers, on a loaded machine. The changes were added in this order, and each left the canvas's pixels the same in three views. The times are of the script in `Plot.draw` for one opening of the map, and are too noisy to rank the changes closely.

| | draws | markers in each | milliseconds |
| --- | --- | --- | --- |
| Before | 3 | 3,752 | 51 to 99 |
| Skip callers that are out of view | 3 | 1,428 | 45 and 50 |
| Group the callers once for each answer | 3 | 1,428 | 25 and 36 |
| Don't draw again for a size already drawn | 2 | 1,428 | 19 to 26 |

With the last came a guess about the later rounds. They reload with a call open, which hides the desk's plot, so the road map's library was fetched only when the map was asked for. With the patch, a desk opens it as its page loads. That was not timed by itself.

The release builds before and after all four were then timed alternately, with the same command and kind of machine as above. The host took processor time from two runs: the processors waited 628 s in all in the new code's second, 210 s in the old code's third, and about 1 s in each other.

| | code | first run | second | third | median |
| --- | --- | --- | --- | --- | --- |
| The map | old | 150, **221**, **205** | 157, **247**, 199 | 144, **227**, **203** | **203** |
| | new | 186, 196, 199 | **216**, **290**, **290** | 189, **227**, 161 | 199 |
| The queue | old | 110, 110, 103 | 111, 129, 125 | 117, 107, 130 | 111 |
| | new | 152, 121, 110 | **202**, 181, 174 | 108, 115, 106 | 121 |
| A search | old | 137, 119, 124 | 146, 139, 178 | 198, 129, 192 | 139 |
| | new | 136, 190, 164 | **228**, **205**, **244** | 143, 139, 178 | 178 |
| `harbor app calls` | old | 416, 382, 376 | 394, 431, 421 | 365, 411, 353 | 394 |
| | new | 537, 498, 509 | 638, 621, 710 | 381, 456, 499 | 509 |

**This shows no gain.** The map's new median lies inside the old range. It misses in four rounds of nine, against five, and in one of the six that the host left alone. Its first rounds are slower, at 186 and 189 ms against 144 to 157, and that was not traced. `harbor app calls` runs none of the changed code and was slower too, so the noise is as large as any effect. The benchmark was not repeated.

**A wrong guess.** The callers were not most of the wait. In the trace, over 100 ms still passed between the first draw and the one with roads, so the making of the roads' picture is the place to look next.

### After a restart

After its gateway restarts, such a desk is handed calls again in bursts at doubling pauses, and each burst holds the app for about 0.7 s. That was not traced.
