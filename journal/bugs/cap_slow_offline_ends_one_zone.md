# A slow device cancelled a zone's warning, or refused the whole file

Also `cap_slow_offline_refuses_warning`. Found by the tester `siren`, a model. 85cb530 has only the refusal.

**How it showed.** A laptop that was ten minutes slow, with no gateway, opened an Update whose new block was effective from its `sent`. That zone's warning was cancelled, and none took its place. A file with only such blocks was refused.

**Cause.** A block that takes effect later is left out, and the device's clock alone said that this one did.

**Fix.** A file in hand has been sent. If the app has no gateway, and its `sent` is after the device's clock, blocks that take effect within 5 minutes of it have begun.

**Tests.** Both scripts.

**Cost.** A file that its tool has dated ahead is issued at once where [no gateway is in reach](cap_future_file_sounds.md), as it always was when it had no `effective`.
