# A restored or new dispatcher lacked the calls that were open at the upgrade

Found by the tester `steward`, a model. 85cb530 has it too.

**How it showed.** A dispatcher restored her backup after the upgrade, and her queue was empty, though she and a colleague had each taken a call under 0.3.0.

**Cause and fix.** They are those of [the call that stayed with its desk](upgraded_desk_strands_call.md).

**Test.** `a_restored_dispatcher_and_a_new_one_get_it_from_a_colleague` in the engine's `calls/upgrades.rs`. The tester's script passes too.
