# A restored app reported delivered texts as expired, and lost ones not at all

**Found by** a tester, which is a model, in the last check of a record against the promises. It was never released.

**How it showed.** A phone was lost just after a burst of 60 texts. Once restored, it reported 18 to 28 delivered texts as expired. With the reader away, 14 to 18 expired with no report. Under load, 17 of 55 such reports were false.

**Cause.** [The list of unconfirmed messages](../traces.md) had a pace, to spare a slow link to the mirror. So the gateway's list could be a minute old.

**Fix.** The pace is gone. Only the node knows whether its link is slow, so it now paces rosters' copies there, and sends only the latest. [Its wait for a pause in texts](text_copy_behind_video_copy.md) alone was not enough: `lists_fill_slow_link` then measured 6,595 bytes a text.

**Tests.** The script of this name and `last_texts_expire_unreported`, which failed before. `no_text_of_a_flood_is_reported_that_was_confirmed_in_its_apps_last_minute` was expected to fail, and now passes.
A client's test had held an app to 25 kB of lists for 300 texts, as a stand-in for the mirror's link. We put the script `lists_fill_slow_link` in its place, which a second model ruled eased, as it has no burst. So `a_flood_of_changes_to_a_roster_costs_a_slow_link_little_and_its_last_outlives_the_gateway` now holds that link to the same 25 kB, and the client's test bounds one list.

**Cost.** An app with 64 unconfirmed messages gives its gateway about 5 kB for each further one.
