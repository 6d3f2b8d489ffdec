# One wrong clock expired an alert

Found by the tester `calls`, a model. The issuer's side was known before.

**How it showed.** On a device that was 55 minutes fast, an alert of 56 minutes expired in 30 s. An issuer's slow clock did the same for everyone.

**Cause.** A reader believed its own clock unless the alert had expired before it came. An issuer dated an alert by its own clock alone.

**Fix.** An alert expires when its age says so, or when both the device's and the gateway's clocks do. Otherwise it is in force, and marked as unsure. An issuer takes the gateway's time if that is later, and dates anew what it issued before it attached.

**Test.** `a_readers_fast_clock_ends_no_alert_but_its_age_does` and `an_issuers_slow_clock_is_made_good_by_the_gateways` in the client's `alert_threads.rs`.

**Cost.** A gateway whose clock is fast makes an alert's shown times late. It still ends on time, by its age.

Two slow clocks have [their own entry](issuer_and_gateway_slow.md).
