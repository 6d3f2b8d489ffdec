# One run of `calls` left a desk's app taking calls for nobody

Found by the tester `pocket`, a model.

**How it showed.** A desk's app ran for a script that prints no calls. After `calls` had run there once, each caller was told "shown", though nothing printed her call.

**Cause.** A session's word that it shows calls held for the rest of the app's run.

**Fix.** It holds while that session lasts. An app that shows calls to nobody also tells its gateway, which then sends its untaken calls on as if it had stopped.

**Test.** The script, `an_app_takes_calls_only_while_a_session_that_shows_them_lasts` in `crates/resident/desktop/tests/app/calls.rs`, and `it_goes_on_from_an_app_that_runs_on_and_shows_it_to_nobody` in `crates/resident/engine/tests/calls/standby.rs`.

**Cost.** None.
