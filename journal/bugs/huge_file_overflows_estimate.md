# Asking about a file of 4 GiB overflowed a sum

**Found by** the fuzzer `app_packet`.

**How it showed.** A build with checks stopped when an app asked how long such a file would take. A release build timed it as empty.

**Cause.** Its size was rounded up past the largest number.

**Fix.** The rounding saturates.

**Tests.** The fuzzer's input, played again.

**Cost.** None.
