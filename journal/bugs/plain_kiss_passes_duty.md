# A plain KISS modem on a busy channel can pass its duty

**Found by** the models that wrote the product. **`sign` now refuses such a modem where the law limits duty,** unless the operator accepts it.

**How it shows.** Something that the modem can't decode keeps the channel busy for over a minute. Its node takes the waiting frames to have left, and they leave later, in a window in which they may no longer be counted.

**Cause.** Such a modem reports nothing, and can't be emptied. A second reader, which is a model, pointed out that [the argument](../../docs/limits.md#whether-a-plain-kiss-modem-has-sent-a-frame) holds only for a TNC that must listen first and has no command of its own.

**Direwolf has a dialect of its own,** which asks with `TXBUF:`, as that command byte sets the hardware on other TNCs. The question alone was no cure: Direwolf counts only frames that begin with AX.25 addresses, and answered 0 while it held one of ours. So the dialect gives each frame that shape, for two more bytes.

**Weighed by reading, and not built.**

| cure | why not |
| --- | --- |
| Turn KISS's full duplex on for a moment, so that the modem sends what it holds | Direwolf's `wait_for_clear_channel` reads that setting only as a frame begins to wait, and drops the frame after 60 s. So it would have to stay on for many seconds after every exchange, and the node would send over others, which some bands forbid as they do excess duty |
| Count all frames of a silence again when a frame is next heard | A neighbour that is off looks the same. After a night of probes the node would have no duty when that neighbour returned, even for an emergency. With a cap, the duty can still be passed |

**Test.** `a_plain_kiss_modem_is_refused_where_the_law_limits_duty_unless_the_operator_accepts_it`.
