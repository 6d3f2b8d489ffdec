# A CAP update that a fast device opened with no gateway cancelled the warning

Found by the tester `third-look`, a model. It is another trigger of `cap_fast_clock_ends_warning`.

**How it showed.** A laptop that was 5 hours fast opened an Update with 3 hours left while its gateway was down. Residents saw the warning cancelled.

**Cause.** An Update that has expired only ends what it updates, and with no gateway the device's clock alone said that it had.

**Fix.** Until the app has heard a gateway's clock, it refuses such an Update and says what to do. A Cancel, and an Update that expires within 5 minutes of its `sent`, need no clock and go as before.

**Tests.** The script, and `a_fast_device_with_no_gateway_takes_no_update_for_a_cancellation` in the engine's `cap_clocks.rs`.

**Cost.** An Update that has truly expired must be opened again at a gateway.

**What that left.** If only some of a file's blocks seemed expired, it was still issued, and the warning was cancelled in their areas. The tester `last-look`, a model, showed it on real processes with `cap_fast_offline_ends_one_zone`, which 85cb530 passes.
Refusing the file would keep the other areas from their warning. [Such blocks are now issued](cap_fast_offline_ends_early.md), which that script and `a_fast_device_ends_no_block_of_an_update_early` show.
