# A restored folder trusted a key that its neighbour had replaced

**Found by** a tester, which is a model, while trying to break an earlier fix.

**How it showed.** After a restore, `treaty` took the neighbour's older plan, and a stolen border node's mail passed again.

**Cause.** Only the folder knew which of the neighbour's plans was the latest, and a replaced key was only noted as absent.

**Fix.** A plan voids a guest's key when it takes its successor. The older plan then leaves that guest revoked, and `treaty` says so.

**Tests.** The script.

**Cost.** A neighbour who overrules a thief's renewal of a border node must give that node another key.
