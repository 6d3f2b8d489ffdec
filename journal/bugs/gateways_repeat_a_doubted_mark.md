# Two gateways exchanged a call without end

Found by seed 613 of the engine's `storms.rs`, in CI.

**Cause.** One had a former dispatcher's mark that the other [doesn't believe](unlisted_key_takes_and_closes.md). It sent that as a change, and the answer to its digest came before the acknowledgement. The rest that it then owed joined the unconfirmed change, and so went with a digest again.

**Fix.** If a debt already has all that the other's whole copy lacks, it goes once more as the rest, which needs no answer.

**Test.** That seed, which never ended.
