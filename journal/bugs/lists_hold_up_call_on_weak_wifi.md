# Lists of unconfirmed messages hold up a call on weak Wi-Fi

**Found by** a tester, which is a model, on the release's code. **It is open,** and no fix has been tried.

**How it shows.** At 64 kbit/s, with 64 texts unconfirmed, a call after 30 more quick texts is saved after 12.9 s, where it took 0.1 s before there were such lists. At 256 kbit/s there is no delay.

**Cause,** which was only read. Each text and receipt sends the whole list to the gateway, [since the lists lost their pace](delivered_texts_reported_forgotten.md). We kept that change, as the pace gave false reports.

**What is left to try.** Keep only one list under way, and replace one that still waits in the app's link.

**Test.** The script of this name, which is expected to fail.
