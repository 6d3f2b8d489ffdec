# After a brownout, one channel took the other's board

**Found by** a tester, which is a model, on real processes.

**How it showed.** A relay had two boards with one serial number, named by their sockets. They came back in another order, and one channel opened the other's board.

**Cause.** The driver preferred the name under `by-id` that it had seen, even to a name that lasts.

**Fix.** It follows a board in that way only if it was named by its number, as `ttyUSB0` is.

**Tests.** `a_board_that_is_named_by_its_socket_is_not_mistaken_for_its_twin` in `harbor-driver`, which failed without the fix, and the script. Both only model udev.

**What failed.** Nothing else was tried.

**Cost.** None is known.
