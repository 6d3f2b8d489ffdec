# A slow foreign node makes a relay resend a delivered photo

**Found by** the tester `ferries`, a model.

**How it shows.** A foreign node hands each bundle on after 9 s, on a link whose plan gives no delay. The photo is delivered, but the relay keeps it and sends it again and again.

**Cause.** The sender gives a transfer back after 15 s, and ignores a confirmation that comes later.

**Open.** The script of this name shows it.
