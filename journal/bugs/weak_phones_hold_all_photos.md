# Four phones with a weak signal hold up everybody's photos

**Found by** the tester `ferries`, a model.

**How it shows.** While four phones send 900 KB each at 16 kbit/s, another phone's photo waits for minutes. Nothing is lost.

**Cause.** Files of up to 1 MiB have four turns, and a turn lasts as long as its upload makes progress.

**Open.** The script of this name shows it.
