# Making CI quicker

## The problem

CI took 28 minutes on 32 cores for 0.6.0, and new tests were to come. The aim was 25. Its stages mostly waited: the builds for the phones' engine, the scripts for their radios and timers, and `cargo test` for one test program at a time.

## What each change gained

Each figure is one run. Those marked as busy shared the machine with compilers.

| change | before | after |
| --- | --- | --- |
| The engine is built aside and compared, so all builds and linters share one stage | Two stages in turn, not timed | 5 minutes from an empty build folder, with the toolchains already installed |
| Four scripts for each core, the longest first | About 13 minutes for 887, at 48 at once | 14.4 minutes for 913, of which all but a few end within 10 |
| All crates' tests share the cores, through `cargo nextest` | 61 test programs in 13 minutes, busy, before the fault tests and the planner's had begun | 4.8 minutes for all 2,725 tests on 32 threads, and 7.7 on 16 beside the other stages |
| Saved seeds and trials are played on every core | One row, and eight | Not timed alone |

The two stages add up to about 20 minutes.

## What bounds it

The scripts gained nothing yet, against our guess of 5 minutes. `wiped_home_waits_after_origins_restart` is an open bug that waits for 860 s, and the next two take 670 and 530. The stage will be as short as its longest script.

With 128 scripts at once, all of 0.6.0's passed on a busy machine. Only `design_ignores_slow_link`, which computes, came near the rig's limit for a command.

## What failed

We first played the saved trials on rayon's pool. A thread of it that waits for the simulator's own pool may begin another trial inside the first, so they now use the plain threads that drawn seeds use.

## Tests that failed only now and then

Three runs of CI in a row had each failed on one test. A model listed the 486 Rust tests that use real time, sockets, processes or random keys, and the engine's 493, which draw unseeded keys in virtual time. It read most of the former for races and played them in loops on a busy machine.

Plain loops found almost nothing: the test of a reopened modem passed 20,000 times before its cause was mended. Three things did better. A preloaded library paused threads at random as they started, synced or used a socket. A network namespace with only 400 ports made tests meet each other's. And a suspected race was played alone, with its two sides started a few microseconds apart.

| test | cause | before | after |
| --- | --- | --- | --- |
| `a_modem_that_is_opened_again_has_only_what_it_left` | The product's. A write that met the modem's closing found the record's lock taken, took that for a hung disk, and removed the record. The next start had a twentieth of its allowance for a window, as after any lost record | The two calls alone lost the record 7 times in 110,000 | 0 in 100,000. A unit test holds the lock, and failed before |
| `a_desk_and_its_caller_keep_their_calls` | The sample stores remember their first gateways' ports, and all tests' nodes have the same keys. A sample attached to another test's node. The nodes of each of the app's and the daemon's tests now have a loopback address of their own, and the samples' are rewritten | 14 of 52, with 400 ports | 0 of 167 |
| `it_counts_a_frame_that_is_padded_for_it` | Direwolf makes its terminal before it can take a frame, and crashes in between. The tests wait until it reads its sound | 6 of 499 | 0 of 1,000 |
| The two runs in parts | The story ended after 15 s, and a receipt by radio sometimes takes longer. The emergency was shown each time, and no document promises a receipt by then. The run now ends when all is settled, or after 300 s like its neighbours. Nodes have 40 s to start, where they had 6 | 5 of 200 | 1 of 971, which is not traced: see below |
| `of_two_devices_the_first_is_told_and_stays_away_until_it_is_used_again` | The product's, and still open: see below. The test now waits until both devices use one gateway | 20 of 30, with the home stalled for 2 s | Not played with that stall |
| `nothing_is_called_saved_in_files_that_someone_has_deleted` | It demanded a refusal, but the node also looks by itself, and may have started again already. Whichever text is called saved must now outlive a kill | Once | 0 of 40 |
| `phones_that_stop_reading_hold_up_neither_an_app_nor_another_download` | Its request went in several writes, and the stand-in for the node hung up between two | Once | 0 of 40 |
| `an_address_that_takes_connections_and_says_nothing_is_a_problem_until_the_link_is_up` | After a slow start, a node gives a handshake up to 34 s, and the test waited for 30 | Once | 0 of 19 |
| The tests of treaties, alerts, mishaps and the operator | Some chose ports by their process's id modulo 50, and some freed a port before its node bound it. A socket now holds each until the test ends | Found by reading | |
| `mail_crosses_a_shared_channel_and_a_county_that_lies_between` | One run in five takes 38 to 62 s in place of 9, and a wait gave up after 60. That wait alone is now 240 s | It never failed in 167 | |

Later loops had no failure in 66,500 runs, most of them with their files on a tmpfs. Each of 240 quick tests ran about 190 times, each of the app's and the daemon's about 40, each of the program's about 20, the engine's quick ones about 30, and its 79 slow ones only about 4. Of those runs, 1,332 shared two cores. The tests that are wholly seeded were not looped. The sample stores also open with the date moved on by up to four days, and the newest by up to 26 hours.

**A wrong guess.** Under slow syncs the sample desk said that its identity was in use elsewhere, and we reported that as the product's fault. No path in the code lets a lone app displace itself. The other device was the same sample in another run.

**Still open.** A spare that is restored at another gateway signs its note in the era that the first device takes next. So when she presses **Use it here**, the spare tests that note instead of stepping back. Its gateway sends it away, it dials again, and then counts as the later device. Her device says that it is displaced, and nothing is lost. `known_issue_one_press_takes_an_identity_back_from_a_spare_at_another_gateway` shows that.

**Not mended.**

- One run in parts had not ended after 400 s, and was killed before it said why.
- On a tmpfs, which has no reads that refuse to wait, a node hands each read to another thread. With the processors overloaded as well, `bench hold` twice in four runs failed, and the one that we read had seen the node fall silent. On ext4, it and `bench relay` passed 111 times in 111.

### Three tests that had been eased

| test | now |
| --- | --- |
| Shedding | Both tests play 50 callers and 80. With 80, ten must still be shed. With 50, the floor is the four that a node sheds at once: eight seeds shed four to seven, as shedding is paced and that jam ends after 6 s. So the old floor of ten does not hold for 50 |
| The mirror's trial | `mirror_goes_on_trial_behind_a_cut_link` has the lost story, written anew from its description. Both stories publish once, to a node that stays up. Each passed seven times in seven. The new one was not tried on a program without the rule |
| `design_ignores_slow_link` | It keeps 700 s. The 200 s was the rig's default for any command, and the script never named it. Its promise, the verdict and the drill's 3,600 s, is unchanged. The design takes 235 s of processor time in 0.6.0 itself |

### Two scripts

`full_holder_drops_shadows` broke in its set-up in 10 runs of 80. It filled a store to 86% with one sender's emergencies, whose later ones count as texts and are refused at about that mark. With three senders, 50 set-ups of 50 reached it. `evacuees_rolls_choke_border` broke once on an overloaded machine, as its set-up had left no time for any text. It now always sends one.
