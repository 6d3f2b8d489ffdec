# A modem's reset sent an order that had been cancelled meanwhile

**Found by** the script `cancelled_alert_sounds_after_cut`, which failed in about half of its runs on a busy machine.

**How it showed.** An order sounded for 0.4 s, a minute after its cancellation.

**Cause.** The radio kept a piece of news until a frame with it had left. So one that a hung modem had taken went out after each reset, however old it was.

**Fix.** A reset drops it, as if the air had lost it.

**Tests.** `an_order_that_was_cancelled_while_a_modem_hung_is_not_sent_after_its_reset`, and that script.

**Cost.** None.
