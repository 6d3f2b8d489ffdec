# A valid scenario's 17th alert ended the run

**Found by** a tester, which is a model, on real processes.

**How it showed.** Hourly alerts passed `--validate`, and `sim` died at the 17th with no summary. An empty or oversized alert did the same.

**Cause.** Validation knew none of the app's limits on alerts.

**Fix.** `scenario/src/alerts.rs` makes the alerts and checks those limits, and the error names the line.

**Tests.** `an_alert_that_an_app_would_refuse_gets_its_line` in `harbor-scenario`, and the script.

**Cost.** A scenario's alert may have 7,800 bytes of text, which is about 100 fewer than could have run.
