# What mending the bugs of 0.3.0 cost

Each file in [bugs/](bugs) has its own fix's cost. These are their sum, in the simulator on `sx1262`. Each is one seed, so a difference of a tenth means nothing.

    harbor scenario storm storm --seed 401
    harbor sim storm --out out --modem sx1262 --seed 401
    harbor check storm out --json

| `storm` on `grid`, seed 401 | 85cb530 | 64669ff0 |
| --- | --- | --- |
| Promises | All held | All held |
| Emergencies by radio, p99 and worst | 2.6 and 3.6 s | 2.9 and 5.0 s |
| Their receipts, p99 and worst | 24 and 26 s | 26 and 48 s |
| Texts by radio, p99 | 488 s | 492 s |
| Unshown and unsettled at the end | 0 and 2 | 0 and 1 |
| Airtime | 14,515 s | 14,289 s |
| Left in the stores at the end | 35 KB | 372 KB |

What is left at 900 s varies widely by seed, and no fix strands it:

| unshown and unsettled at the end | 85cb530 | 198f8261 |
| --- | --- | --- |
| Seed 402 | 4 and 23 | 1 and 12 |
| Seed 403 | 0 and 0 | 4 and 197 |

We traced seed 403. The four are files of 4 KB, and the rest are receipts for texts that were shown, over half of them from three radio nodes. The radios' queues fall in every sample to the end,
and with a later end all has settled at 994 s. The two builds spend the same air within 0.1%, but share it differently: one district's channel carries 615 s against 499, and its neighbour's 400 against 538. We did not find what tips that.
The stores then hold about 4,400 bundles where 85cb530 has none. Their number matches the [duplicate trains](bugs/twin_takes_mail_at_heir.md) that apps call stale, which now wait until they expire.

Calls cost more. In one run that was stopped early, after the first rework of [calls](calls.md), their p99 on `mesh` went from 13 to 26 s and the emergencies' from 20 to 27 s. On `grid` it stayed at 2.2 s, with 1.06 desks for each call in place of 0.89.
Fault trial 31000321, with untaken calls on 1% radios, settled in 4.4 hours at 85cb530 and takes 13 to 18 now.
At 82c17c2e its eight calls and five dispatchers led to 534 submissions as emergencies in the first four hours, most of them about 30 B long and addressed to dispatchers' homes. Three dispatchers live behind a channel of 18 frames
in ten minutes, which those bundles and their receipts still filled in the ninth hour, with the texts behind them. They appear to be the desks' words to each other about each call. We did not count them at 85cb530, and have not reduced them.
The cost on `mesh` was not traced.

## Three seeds of two storms

Seeds 401, 402 and 403, with the scenarios as 85cb530 writes them, and `--map mesh` for `storm-third`. Neither build breaks a promise. Times are p99s of what needs a radio.

| | 85cb530 | 049c30e5 |
| --- | --- | --- |
| `storm`, `grid`: emergencies | 2.6, 2.9 and 2.9 s | 2.6, 2.9 and 3.2 s |
| Their receipts | 24, 26 and 33 s | 33, 23 and 26 s |
| Texts | 488, 490 and 498 s | 488, 490 and 494 s |
| Unshown at the end | 0, 4 and 0 | 0, 6 and 1 |
| Unsettled at the end | 2, 23 and 0 | 1, 25 and 4 |
| `storm-third`, `mesh`: emergencies | 5.6, 5.8 and 8.8 s | 4.9, 6.5 and 6.8 s |
| Their receipts | 145, 105 and 140 s | 94, 83 and 188 s |
| Texts | 3,133, 2,980 and 4,140 s | 3,017, 3,120 and 4,132 s |
| Airtime | 27,482, 26,808 and 27,184 s | 27,869, 27,533 and 27,479 s |

## On 750 real processes

`storm` on `grid`, seed 401, ended at 200 s and played with `harbor run --modem sx1262` on an idle machine of 32 cores. The builds took turns, three times each, and none broke a promise.

| | 85cb530 | 06c4cc23 |
| --- | --- | --- |
| Emergencies by radio, p99 | 3.0, 3.0 and 3.3 s | 3.0, 2.8 and 2.8 s |
| Their receipts, p99 | 48, 26 and 27 s | 23, 26 and 29 s |
| CPU of the whole run | 1,066, 1,186 and 1,098 s | 1,345, 1,338 and 1,320 s |
| The largest node's memory | 20.4, 20.9 and 20.5 MB | 24.1, 24.2 and 24.1 MB |

We did not trace the rise in CPU or memory.

## The later fixes

These came after 64669ff0. Each figure is from its bug's own file, and they were not measured together.

| fix | cost |
| --- | --- |
| [A desk's gateway keeps its calls](bugs/colleagues_stop_together.md) | On `calls`, `grid`, seed 201, later calls had a p99 of 28 s against 16 s. Two other builds gave 34 and 71 s, so the target of 60 s is not assured. A call goes on 15 to 60 s after Ctrl-C |
| [Duty is kept for alerts](bugs/alert_waits_for_duty.md) | All else loses about 1.5% of the allowance at a duty of 10%, and 8% at 1% |
| [Fewer copies of emergencies](bugs/late_trials.md) | One that is lost twice under a lasting backlog can wait up to 12 hours longer |
| [Salted messages](bugs/copy_from_last_run.md) | 4 or 5 bytes on most of a phone's messages, and [4 more](bugs/copied_draft_shown_twice.md) on a draft that has waited. The lab's figures don't show it |
| [Dated calls](bugs/replayed_call_looks_fresh.md) | 3 bytes on a call, and [about 13](bugs/restored_caller_misses_answers.md) on a mark |
| [Alerts name their CAP files](bugs/restored_alerter_update_leaves_warning.md) | About 50 bytes, [6 for each earlier file](bugs/restored_alerter_reissues_first_file.md), and [about 20 for each sequel](bugs/cap_update_says_cancelled.md) |
| [Longer health reports](bugs/watch_same_low_bits.md) | 2 bytes, so up to 8% fewer reports by radio |
| [Sealed keepalives](bugs/forged_keepalive_hides_cut.md) | About 1,000 B a second while an urgent bundle waits for a disk |
| [Uploads on long paths](bugs/long_path_uploads_slowly.md) | In a model, twelve uploads on 48 kbit/s keep a queue of 2.0 s, where it was 1.2 |
| [A quick turn for uploads](bugs/slow_uploads_take_all_turns.md) | Uploads may take 36 MiB of a gateway's memory, where it was 28 |
| [Long links stay up](bugs/long_link_stalls_under_photo.md) | A hung disk is found 5 s later |
| [Downloads outlast roaming](bugs/roaming_restarts_download.md) | During one, an app looks at another gateway again after 30 minutes, where it was 10 |
| [Both lives after an untold restore](bugs/forgotten_text_overtaken.md) | 4 or 5 bytes on every message after an app's first run, which the lab's figures don't show. A recipient keeps about 700 B for each of a contact's latest 1,024 messages |
| [The first evacuee's emergency](bugs/first_evacuee.md) | A shelter may send up to 2 KiB an hour of urgent notes |

## The manual's figures

85cb530 and d132dea5 took turns on a machine of 32 cores that ran nothing else, with the reference scenarios and their judge. Long stories were stopped early, and no other run broke a promise.
Times are p99s in seconds, for seeds from 201 up.

| | 85cb530 | d132dea5 |
| --- | --- | --- |
| Emergencies, `storm`, `grid` | 2.6, 3.0, 2.7, 2.7, 3.2, 3.2 | 2.6, 2.9, 3.8, 3.3, 3.2, 3.0 |
| `storm-long`, `shore` | 5.1, 4.8, 4.5, 3.4, 3.9, 5.7 | 5.9, 5.2, 5.4, 3.9, 4.1, 4.4 |
| `storm-third`, `mesh` | 7.1, 9.7, 7.6, 5.6, 9.4, 12.9 | 6.1, 7.0, 5.3, 6.7, 7.3, 7.3 |
| `storm`, `mesh` | 12.2, 12.5, 15.6, 13.8, 15.1, 12.9 | 14.0, 12.1, 13.7, 15.6, 15.7, 11.9 |
| `storm-crashes` | 17.1, 15.0, 16.7 | 17.1, 15.2, 16.6 |
| Texts, `storm-long`, `grid` | 2,489, 2,138, 2,112, 2,263, 2,093, 2,521 | 2,204, 2,095, 2,050, 2,213, 2,054, 2,464 |
| `storm-third`, `mesh` | 3,972, 4,113, 4,539, 3,904, 4,492, 4,037 | 4,357, 4,051, 4,574, 4,106, 4,670, 4,106 |
| Alerts | 20, 19, 52 | 16, 31, 17 |
| `calls`: until a desk shows one of the burst | 1.9, 1.8, 2.3, 2.3, 2.1, 2.2 | 2.0, 1.8, 2.1, 2.3, 2.1, 2.0 |
| The same for later calls | 19, 11, 27, 7, 7, 11 | **47, 84, 62, 23, 29, 163** |
| Until the caller knows | 24, 23, 26, 20, 24, 19 | **269, 272, 228, 95, 248, 251** |
| Desks that show each call | 1.09, 1.10, 1.11, 1.07, 1.08, 1.13 | **1.42, 1.56, 1.50, 1.27, 1.37, 1.61** |

The stories that the manual has for one seed, but for `thousand`, were played at cb88fec3. So was `harbor bench`, in turn with 85cb530:

| | 85cb530 | cb88fec3 |
| --- | --- | --- |
| `relay`, thousands a second | 262, 242, 233 | 229, 225, 224 |
| `hold`, MiB when full | 61.8, 61.4, 61.5 | 63.8, 63.6, 63.7 |
| `hold`, MiB while handing over | 63.1, 64.6, 64.2 | **74.9, 75.0, 74.6** |
| `hold`, seconds to serve again after SIGKILL | 0.53, 0.55, 0.56 | 0.76, 0.73, 0.59 |

The memory while handing over misses its target of 64 MiB, and was not traced.
