# `--visit` called a county that she had left

A tester, which is a model, found it. After two visits and with the Wi-Fi down, the desk where she was got nothing.

**Cause.** The session took the visit whose key sorts first.

**Fix.** It takes the visit of [one stored place](../one-place.md).

**Test.** `checks/bugs` has the script `visit_calls_county_left`, which fails on 0.5.0.
