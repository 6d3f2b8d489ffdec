# An emergency text went to a removed dispatcher

**Found** by the tester `apps`, a model.

**How it showed.** While a resident's app was closed, Luis replaced Maria as dispatcher. `send --emergency` then went to Maria alone and exited with 0, though the gateway had the new plan.

**Cause.** The command chose the desks before the app had attached, unless its plan had none.

**Fix.** It first takes the plan of a gateway in reach. An emergency text stays with its recipients, so unlike a call it can't be put right afterwards.

**Cost.** With no app running and no gateway in reach, the text is stored up to 4 s later. A plan that is slow to come holds it for up to 3 s.

**Left.** With no gateway in reach, or a plan that takes longer, the text goes to the dispatchers whom the app knows. `call` has no such limit.

**Test.** `an_emergency_text_goes_to_the_dispatchers_of_the_gateways_plan`, in `crates/harbor/tests/restored.rs`.
