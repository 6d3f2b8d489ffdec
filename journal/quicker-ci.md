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
