# An orderly end of shift stranded the calls that nobody took

Found by the tester `desks`, a model.

**How it showed.** A desk's only dispatcher had taken one of two calls, and both callers had closed their apps. She put hers back and stopped the app. The other call reached no desk.

**Cause.** A touch ends every call's minute, and an app that was told to stop handed nothing over.

**Fix.** On Ctrl-C or SIGTERM, the app that serves the page gives the command `end_shift`, which hands over every call that nobody has taken. It says so if no gateway is in reach. SIGHUP is not handled, as that would undo `nohup`.

**Test.** `the_end_of_a_shift_passes_on_the_calls_that_nobody_took` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** Stopping takes a second longer when there are such calls, and the app now exits with 0 on those signals. A mere restart also sends them on. Closing the terminal, or a desk in a browser alone, is still [a device that dies](only_dispatcher_dies.md).
