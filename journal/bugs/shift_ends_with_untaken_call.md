# An orderly end of shift stranded the calls that nobody took

Found by the tester `desks`, a model.

**How it showed.** A desk's only dispatcher had taken one of two calls, and both callers had closed their apps. She put hers back and stopped the app. The other call reached no desk.

**Cause.** A touch ends every call's minute, and an app that was told to stop handed nothing over.

**What failed.** On Ctrl-C or SIGTERM, the app handed over every call that nobody had taken. That missed every other way of stopping, and [brought closed calls back](shift_end_resends_closed_call.md).

**Fix.** [The desk's gateway](colleagues_stop_together.md) sends them on once the app has gone.

**Test.** `the_end_of_a_shift_passes_on_the_calls_that_nobody_took` in `crates/resident/engine/tests/calls/standby.rs`.
