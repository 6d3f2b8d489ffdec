# The profiles of real modems

Every radio figure was measured on a modem that senses in 10 ms, starts at once and stops itself at its duty limit.
No firmware does that. [docs/modems.md](../docs/modems.md#the-profiles) has three profiles read from firmware and driver sources. Most of their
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
