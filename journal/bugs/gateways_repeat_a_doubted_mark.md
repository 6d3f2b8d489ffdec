# Two gateways exchanged a call without end

Found by seed 613 of the engine's `storms.rs`, in CI.

**Cause.** One had a former dispatcher's mark that the other [doesn't believe](unlisted_key_takes_and_closes.md). It sent that as a change, and the answer to its digest came before the acknowledgement. The rest that it then owed joined the unconfirmed change, and so went with a digest again.

**Fix.** A gateway answers the digest of a change that it doubts only once for each plan.

**What failed.** Making the sender's debt a rest when it was repeated. The model showed that a repeated row then changed a gateway's state.

**Test.** That seed, which never ended.
