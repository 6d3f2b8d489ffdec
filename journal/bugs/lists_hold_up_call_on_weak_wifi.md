# Lists of unconfirmed messages hold up a call on weak Wi-Fi

**Found by** a tester, which is a model, on the release's code.

**How it shows.** At 64 kbit/s, with 64 texts unconfirmed, a call after 30 more quick texts is saved after 12.9 s, where it took 0.1 s before there were such lists. At 256 kbit/s there is no delay.

**Cause,** which was only read. Each text and receipt sends the whole list to the gateway, [since the lists lost their pace](delivered_texts_reported_forgotten.md). We kept that change, as the pace gave false reports.

**Fix.** Rosters and foresights now keep to the link's window, as texts do, so an emergency passes them. A list that still waits there is replaced by the next.

**What failed.** That alone left the call at 12.6 s, as the window had grown wide while the Wi-Fi was good. So a list leaves only while under 8 KiB is under way.

**Test.** The script of this name, and `an_emergency_passes_lists_of_unconfirmed_messages_and_the_latest_replaces_those_that_wait`.
