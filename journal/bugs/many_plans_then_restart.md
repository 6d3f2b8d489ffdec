# A restart lost 17 plans that had been published in a row

Found by the tester `tools`, a model.

**How it showed.** Each `publish` said that the gateway had the plan. It was stopped four seconds after the last, and came back on the plan from before the first.

**Cause and fix.** Those of [published_plan_lost](published_plan_lost.md): only 16 steps were on disk, and now the whole of the newest plan is.

**Tests.** `crates/node/stack/tests/bulletins/durable.rs`, and the script.
