# An odd duty window passed the hour's limit

**Found by** the tester `apps`, a model.

**How it showed.** With `duty = 0.01` and `duty_window_s = 3000` in `eu868`, a modem could spend 54 s in an hour, against a legal 36.

**Cause.** Each window had `duty` times its length, and an hour holds the starts of two such windows.

**Fix.** `Channel::allowance` gives a window at most the hour's limit, divided by the number of windows that can start in an hour. The modem's gate and the carrier both go by it.

**Tests.** `a_window_that_does_not_divide_the_hour_keeps_to_the_hours_limit` in `modems/modem/tests/gate.rs`, and the script of this name.

**Rejected.** Refusing the file came first. It would have left plans that are already signed unlawful, and made a region file that opens today fail.

**Cost.** Such a window has less air, at worst half.
