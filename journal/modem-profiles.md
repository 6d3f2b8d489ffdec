# The profiles of real modems

Every radio figure was measured on a modem that senses in 10 ms, starts at once and stops itself at its duty limit.
No firmware does that. [docs/internals/lab.md](../docs/internals/lab.md#modem-profiles) has three profiles read from firmware and driver sources. Most of their
delays are assumed, as no hardware was at hand.

## One set of numbers

The nodes need the delays to choose a slot, and the lab needs them to play the modem. Both read `harbor_modem::Timing`. The risk is that
changing the product then changes the physics, so `physics/tests/profiles.rs` pins the figures, and `--double` changes only the lab's copy.

The physics was rewritten so that a frame's cost grows with its sender's neighbours, for one channel of 750 members. As a check, the protocol of
0.1.0 gave the same `storm` emergency p99 on `ideal` before and after: 2.95, 3.71 and 3.62 s for seeds 1 to 3.

That protocol on `sx1262` gave 5.1, 8.4 and 7.3 s with 15 ms waits while its own timeouts still counted 10 ms slots, and 3.8, 4.1 and 5.4 s with 15 ms throughout.
So the slot is no constant of the protocol, and comes from the modem's description.

`clear` has two readings: a delay only for a modem that was already waiting, or a time before which none starts to count. The lab takes the second, which is
stricter, because MeshCore's oscillator restarts whether or not a frame waits.

## If an assumed number is wrong

`storm`'s radio emergency p99 in seconds, on `sx1262` at commit b953071, with one number doubled and the nodes not told:
`harbor sim storm --modem sx1262 --until-s 360 --double NUMBER`. The last emergency is sent before then. Each figure is one run.

| doubled | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Nothing | 4.9 | 4.5 | 4.9 |
| `sense`, to 20.5 ms | 14.9 | 9.9 | 36.5 |
| `sense`, with `slot_ms = 25` | 4.4 | 5.2 | 4.9 |
| Nothing, with `slot_ms = 25` | 5.2 | 5.6 | 4.5 |
| `key-up` | 5.2 | 4.9 | 6.9 |
| `key-up-byte` | 4.6 | 5.1 | 4.7 |
| `key-up-jitter` | 6.0 | 5.3 | 5.3 |
| `clear` | 4.4 | 4.5 | 5.1 |
| `clear-jitter` | 4.5 | 4.7 | 5.4 |
| `cable` | 5.2 | 4.3 | 4.2 |
| `cable-byte` | 4.1 | 4.9 | 4.8 |
| `cable-jitter` | 5.3 | 5.4 | 4.1 |

Only sensing matters much. At 20 ms it is longer than the slot, so neighbours in the order of slots collide. A slot of 25 ms undoes that, and costs about a
second at most where it isn't needed. The other rows move the figure by up to about 2 s, and some improve it, so much of that is the noise of a p99. So sensing is the number to
measure first, and `harbor radio test` ends by saying whether the slots fit. MeshCore and the RNode were not studied.

The same commit and seed 1 gave 5.0 s in `harbor run`, with the real driver in 750 processes on a shared 32-core VM at a load of about 100.
Thirteen messages were still unshown when that run ended at 900 s.

[Deputies](lost-frames.md) rest on sensing too, so we took the table again at 4738430. These storms have all of the emergencies and a twelfth of the other messages.

| doubled | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Nothing | 2.9 | 3.0 | 2.9 |
| `sense` | 8.7 | 7.6 | 21.2 |
| `key-up` | 2.9 | 3.3 | 2.9 |
| `key-up-byte` | 2.9 | 3.1 | 3.1 |
| `key-up-jitter` | 2.8 | 3.2 | 3.0 |
| `clear` | 2.9 | 3.5 | 3.1 |
| `clear-jitter` | 2.9 | 2.9 | 3.1 |
| `cable` | 2.8 | 3.2 | 4.3 |
| `cable-byte` | 2.9 | 3.1 | 3.3 |
| `cable-jitter` | 3.0 | 3.2 | 2.9 |

Sensing is still the one that matters. With it doubled, seeds 51 to 54 gave 5.5 s with deputies and 7.5 s without.
