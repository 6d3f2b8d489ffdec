# Uploads shut apps out, and their emergencies with them

**Found by** the tester `ferries`, a model.

**How it showed.** With twelve uploads on a shared 64 kbit/s, apps lose their links and can't get back on.

**Cause.** Each upload keeps at least 8 KiB in the Wi-Fi's queue, ahead of every ping and handshake.

It came with the fix of `slow_upload_never_ends`, which raised the turns from two to twelve.

**Fix.** A window starts at 1 KiB, and shrinks as far as 512 bytes while its pings take over 1 s. An upload counts as stalled below 1 KiB in 20 s, where it was 4, as pieces are now smaller.

**Tried.** With twice those sizes and 1.5 s, one app of 13 was still shut out at 48 kbit/s.

**Tests.** `a_crowd_leaves_time_for_other_apps_pings` in `common/applink/src/window.rs`, and the script of this name.

**Cost.** A new link takes a few more round trips to reach its speed. An app whose path has a round trip of over 1 s by itself moved only about 512 bytes in each, until [a later fix](long_path_uploads_slowly.md). An emergency still waits behind what is already in the Wi-Fi's queue: about 1 s of it, or 512 bytes for each upload if that is more.
