# In the `calls` storm, callers wait minutes to hear that a desk has their call

**Traced, and still open.** No change was kept.

**Found** by a model that measured the release. On `calls`, `grid`, seeds 201 to 206 with `--modem sx1262`:

| | 0.3.0 | d132dea5 |
| --- | --- | --- |
| `answered_p99_s` | 19 to 26 | 95 to 272 |
| `later_radio_call_p99_s` | 7 to 27 | 23 to 163 |
| `desks_each_call` | 1.07 to 1.13 | 1.27 to 1.61 |
| `unshown` | 0 | 1 to 13 |

The unshown messages are only late. With the story's end moved from 2,400 s to 9,000 s, seed 206 shows its last 13 between 2,404 and 3,659 s, all but one by 2,507 s. Every message that was taken is delivered, and every promise holds.

**Who waits.** We traced seed 206. The lab's dispatchers look at calls and never take them. At 200 s dispatch-02 goes dark with about 80 untaken calls, and dispatch-07's gateway dies. She attaches next door at 230 s.
No call of the first 180 s waits over 21 s for its answer. Nearly all of the slowest are later calls that dispatch-07 shows within seconds, and whose answers wait at her new gateway.

**Cause.**

1. The dark desk's gateway sends its calls on, as it should: 0.3.0 left them with nobody. Most reach two more desks, dispatch-12 and dispatch-07, apparently because they first set out for her dead gateway. That is most of the rise in `desks_each_call` by 600 s.
2. Each copy brings an answer, an emergency letter to each dispatcher whom it lists, and texts to the other desks. In the worst minute dispatch-07 submits 103 emergency letters, 243 ordinary ones, 85 answers and 70 acknowledgements.
3. Her gateway's lane of urgent receipts then hardly moves, so answers leave by being hastened, 30 a minute and oldest first. She writes 40 to 85 a minute, as each moved or repeated call gets one too.
4. Repeats of calls wait in that lane too. One that has waited 20 s beside any dispatcher is sent on, even if she has had it (`is_slow_way`). The copy waits for the same radio and is sent on in turn, so some calls go to every desk.

**What we tried.** Each row is one run of seed 206 to 600 s, with a tenth of the ordinary messages, over the 660 calls made by 570 s. One run says little about the tail.

| change | answer, p99 | answers over 60 s | first desk, p99 | desks |
| --- | --- | --- | --- | --- |
| None | 126 s | 55 | 62 s | 1.35 |
| N: a waiting repeat goes on only if a dispatcher at that node has not had it | 145 s | 52 | 66 s | 1.34 |
| Gateways keep no open calls | 101 s | 34 | 25 s | 1.13 |
| A gateway sends its open calls on as repeats | 90 s | 26 | 15 s | 1.13 |
| P: callers never repeat a shown call | 120 s | 44 | 33 s | 1.38 |
| K: the letter that a desk keeps a call goes as a text | 119 s | 47 | 30 s | 1.34 |
| P and K | 67 s | 11 | 30 s | 1.31 |
| A: the answer to a further copy is not urgent, unless that is a caller's reminder | 107 s | 37 | 25 s | 1.40 |
| B: nor is that to any other copy that is over a minute old | 47 s | 3 | 29 s | 1.42 |
| B and K | 36 s | 5 | 10 s | 1.37 |

We then played N and B in the same way on seeds 201, 202 and 203.

| change | answer, p99 | answers over 60 s | first desk, p99 | desks |
| --- | --- | --- | --- | --- |
| None | 136, 134, 128 s | 63, 52, 53 | 41, 30, 36 s | 1.29, 1.33, 1.29 |
| N | 174, 187, 153 s | 60, 54, 64 | 45, 32, 42 s | 1.26, 1.30, 1.32 |
| B | 316, 296, 122 s | 11, 13, 35 | 87, 112, 42 s | 1.36, 1.45, 1.35 |

N passed the fault tests and made nodes send 11 to 28% fewer calls on, but the slowest answers were later on all four seeds.
B helps most callers and harms the worst off: a desk can't tell a call that has moved from one that is late, so a late caller's answer waits behind all texts, or for her next reminder. B and K together were not played on more seeds.
With the gateway's calls sent as repeats, most of the dark desk's had reached nobody else after 400 s. Keeping no open calls, and P, leave calls with nobody. With K a desk would go on passing a call on while the texts are backed up.

**Left to try.** A copy that says that its call has been shown, so that only its answer yields, and that names who passed it on, so that only she gets the letter. Both change a call's form on the wire.
[Untaken calls in the fault trials](late_trials.md) bring the same letters and answers.

**Test.** `known_issue_a_repeat_that_waits_beside_a_dispatcher_who_has_had_it_goes_to_no_further_desk`, in the node's tests, shows the fourth cause. Its control has the dispatcher detached, and no copy is sent on.
It does not show the late answers, which N did not cure. `harbor sim --modem sx1262 --until-s 600` on `calls`, seed 206, shows those in a few minutes.
