# A dispatcher's call went only to her own app

Found by the tester `calls`, a model.

**How it showed.** An off-shift dispatcher ran `harbor app call`, and was told "shown" by herself.

**Cause.** A node names an attached dispatcher first, and she was attached.

**Fix.** A node names somebody else if there is anybody. If the call still comes to her own app, that passes it on at once, and she reads "Nobody reached yet" until another dispatcher answers.

**Test.** `a_dispatchers_own_call_goes_to_somebody_else_and_is_not_shown_until_then` in `crates/resident/engine/tests/calls/shifts.rs`.
