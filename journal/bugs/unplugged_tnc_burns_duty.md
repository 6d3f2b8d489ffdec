# An unplugged TNC behind a serial server cost an hour's duty

**Found by** a tester, which is a model, on real processes.

**How it showed.** The server took each connection and hung up. One waiting emergency was charged once a second, so no text could go when the TNC was back.

**Cause.** A KISS TNC can't be asked whether it is there, so it counts as attached once its port opens. A frame that it may have sent must be charged.

**Fix.** Once a modem has been lost, a new connection must last for 1.5 s before it is used.

**Tests.** `a_server_that_keeps_hanging_up_is_given_no_frames_to_charge` in `harbor-driver`, which failed without the fix, and the script.

**What failed.** Nothing else was tried.

**Cost.** A modem over TCP is back 1.5 s later after a fault.

**Later.** A server that hung up after more than 1.5 s still cost a frame each time. Now the pause before the next opening doubles, up to a minute, while attachments end within 25 s with no frame heard or reported. `a_server_that_hangs_up_late_is_tried_ever_less_often` shows it, and fails without that. A TNC is then back up to a minute later.
A longer probation was passed over, as a working TNC behind a server that drops idle connections would never have outlasted it.
