# Slow and long links never came up

**Found by** the tester `carriers`, a model.

**How it showed.** Links of 2,400 bit/s, or with 2.1 s of delay (`long_delay_link_never_dials`), passed `validate` and carried nothing. At 1.2 s, sessions kept ending under load.

**Cause.** Dials and heartbeats came each second and a dial had 4 s, on any link. A link that was planned without loss had 2 s of silence, which is less than TCP needs on a long one to resend what a full queue dropped.

**Fix.** `carriers/stream/src/pace.rs` scales the three by the planned rate and delay. A silence may last three round trips of a full packet. `validate` refuses a link that TCP can't cross: under 1,200 bit/s, or with over 10 s of delay.

**Tests.** `carriers/stream/tests/link/slow.rs`, `operator/setup/tests/impossible.rs`, and the script of this name.

**Cost.** A cut of such a link is found later: after 29 s at 2,400 bit/s with 0.9 s of delay, and 14 s at 256 kbit/s with 2.1 s.
