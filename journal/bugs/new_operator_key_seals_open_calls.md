# A dispatcher who was listed after `replace-key` couldn't open a call from before it

Found by the tester `standby`, a model.

**How it showed.** A call was saved and its caller's app closed. The operator replaced their key and every dispatcher. The call stayed "saved", and no desk showed it.

**Cause.** The secrets for calls are a chain from the operator's key, and a plan gave dispatchers only the present chain.

**Fix.** `replace-key` puts a *bridge* in the plan: the old chain's latest secret, masked with the new chain's first. Every later plan keeps it. Whoever can cross it is a dispatcher or the operator, and it leads only backwards.
If the old key is lost there is no bridge. Each earlier dispatcher's app then sends a newcomer the secrets that the plan lacks. Before, a newcomer couldn't open even the calls that such a colleague shared.

**Tests.** The script, `a_dispatcher_who_is_listed_after_new_operators_keys_holds_every_earlier_key_for_calls` in the setup's `restored.rs`, and `a_newcomer_opens_a_call_from_under_a_lost_operators_key_once_any_earlier_dispatcher_has_run` in the engine's `calls/plans.rs`.

**Cost.** 40 bytes of the plan for each new key. A newcomer can read recorded calls from before a new key, as they already could those from before their own listing.

**Still open, with no fix.** If the key is lost, every dispatcher is replaced in the same plan and the caller's app stays closed, then nobody who is left has ever held the call's secret. Only the spare key could have been given it beforehand.
That was rejected, as the spare would then read every recorded call without a handover that anyone sees. `known_issue_a_call_opens_although_the_operators_key_and_every_dispatcher_are_gone` shows it.
