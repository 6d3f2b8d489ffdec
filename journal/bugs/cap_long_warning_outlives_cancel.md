# A long warning was issued two weeks after its cancellation

Found by the tester `handset`, a model. 85cb530 issues it even on the first day.

**How it showed.** The Cancel of a 30-day warning was opened first. The warning was refused on day 13, and issued on day 16.

**Cause.** The app forgot a file after 14 days, as no alert lasts over 7. A file may, since only its alert is cut short.

**Fix.** Age alone forgets nothing. Of the files that are over 14 days old, the latest 1,000 are kept.

**Rejected.** Keeping a Cancel until its warning's `expires`. The app may not have seen the warning by then.

**Tests.** The script, `a_long_warning_stays_cancelled_for_as_long_as_its_file_runs` in the engine's `cap_clocks.rs`, and the test of the limit in `cap/memos.rs`.

**Cost.** An alerter's app holds up to 1,000 more records, and reads them with each file.
