# `call` failed with 1,024 unanswered calls

Listed as a limit by the models that wrote the product.

**How it showed.** The 1,025th call of an app that no desk had answered was an error, though there was room.

**Cause.** A forged answer costs two decryptions for each call that the app remembers, so their number was capped.

**Fix.** The cap now only says when answered calls are forgotten. Unanswered ones go when they expire.

**Test.** `no_number_of_unanswered_calls_stops_another` in `crates/resident/client/tests/client/calls.rs`.

**Cost.** An app that has made thousands of unanswered calls spends that much longer on each answer, true or forged. Only its own user can bring that about.
