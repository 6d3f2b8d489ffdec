# One refused text sent all others to wait for a ferry

**Found by** a tester, which is a model, on real processes.

**How it showed.** A neighbour had no room for one text to a phone that was off. Texts that it would have taken then waited 12 hours beside an idle link.

**Cause.** After 15 s of refusals a guest cost more than any wait.

**Fix.** While any guest refuses, a window that is over five minutes away costs more still. So each text tries the guest, and what is refused leaves when the ferry is due.

**Tests.** `ferries.rs` in `harbor-faults`, and the script. Another test shows that texts which a failed disk refuses still catch the ferry.

**Cost.** Refused mail goes on trying until then.
