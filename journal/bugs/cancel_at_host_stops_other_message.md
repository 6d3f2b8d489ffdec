# Cancelling a call at a host stopped another message

A tester, which is a model, found it. `cancel` with the id that `call` had printed stopped her text to Ben.

**Cause.** The call was in the visit's store, and each store numbered its lines from 1.

**Fix.** A visit's new lines are numbered from above 2⁴⁴, so the command finds no such message.

**Test.** The script of this name, and `the_id_of_a_call_to_a_host_names_none_of_her_own_messages` in the engine's `tests/travels`.
