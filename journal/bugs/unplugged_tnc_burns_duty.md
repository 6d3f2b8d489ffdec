# An unplugged TNC behind a serial server cost an hour's duty

**Found by** a tester, which is a model, on real processes.

**How it showed.** The server took each connection and hung up. One waiting emergency was charged once a second, so no text could go when the TNC was back.

**Cause.** A KISS TNC can't be asked whether it is there, so it counts as attached once its port opens. A frame that it may have sent must be charged.

**Fix.** Once a modem has been lost, a new connection must last for 1.5 s before it is used.

**Tests.** `a_server_that_keeps_hanging_up_is_given_no_frames_to_charge` in `harbor-driver`, which failed without the fix, and the script.

**What failed.** Nothing else was tried.

**Cost.** A modem over TCP is back 1.5 s later after a fault.

**What is left.** A server that hangs up later than that still costs a frame each time.
