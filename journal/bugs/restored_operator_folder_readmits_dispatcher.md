# A restored folder gave a revoked dispatcher the key for calls

Found by `review`, a model that read the code.

**How it showed.** A dispatcher was listed and revoked after the backup was made. A plan from the backup had the generation of the key for calls that they held, and the network took it.

**Cause.** The generation came from the folder's latest plan, and nobody checked it.

**Fix.** Nodes and apps refuse a plan whose generation is below theirs, or the same though a dispatcher has gone. The dispatcher's own key is retired as [a node's is](stolen_key_returns.md), so a restored region file can't list them again.
A new key for calls at every signing would need no check, but would add 32 bytes a desk to each plan's difference on the air.

**Tests.** `a_dispatcher_who_has_gone_never_holds_the_key_for_calls_again`, and the script.
