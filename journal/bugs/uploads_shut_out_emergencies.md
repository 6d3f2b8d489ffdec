# Uploads shut apps out, and their emergencies with them

**Found by** the tester `ferries`, a model.

**How it shows.** With twelve uploads on a shared 64 kbit/s, apps lose their links and can't get back on.

**Cause.** Each upload keeps at least 8 KiB in the Wi-Fi's queue, ahead of every ping and handshake.

**Open.** The script of this name shows it.
