# Asking about a file of 4 GiB overflowed a sum

**Found by** the fuzzer `app_packet`.

**How it showed.** A build with checks stopped when an app asked how long such a file would take. A release build timed it as empty.

**Cause.** Its size was rounded up past the largest number.

**Fix.** The rounding saturates.

**Test.** `the_largest_size_that_an_app_can_ask_about_is_timed_as_large` in `crates/node/routing/tests/routing/windows.rs`. The fuzzer's own input was not kept.

**Cost.** None.
