# A call was "on a dispatcher's screen" that no screen showed

Found by the tester `phones`, a model.

**How it showed.** A desk that ran `send` stored a new call, answered it and printed nothing.

**Cause.** Every command starts the whole app, which took all its mail.

**Fix.** An app that runs only for a command which prints no calls leaves them with its gateway, which sends them on. It takes them once a page, `calls`, `follow` or `list` joins it.

**Test.** `an_app_that_shows_calls_to_nobody_leaves_them_with_its_gateway` in `crates/resident/engine/tests/calls/shifts.rs`.

**Cost.** Such an app looks like a hung one, so a call waits until it ends, or for 15 s.
