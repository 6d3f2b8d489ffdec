# Mail never went round a closed window if that way was down as it was written

**Found by** a tester, which is a model, on real processes.

**How it showed.** A third county's gateway restarted as an emergency was written. It then waited for the ferry, while a later text went round.

**Cause.** The first fix for [ferry_border_hides_open_way](ferry_border_hides_open_way.md) counted a bundle as tried even if no way was open.

**Fix.** It is looked at again at each change of routes, until it has gone round.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.
