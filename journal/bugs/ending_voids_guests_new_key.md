# Ending a treaty voided a guest's new key

**Found by** a tester, which is a model, while trying to break an earlier fix.

**How it showed.** A guest had been revoked, and had got a new key. `end-treaty` voided that one too, so the renewed treaty's border stayed shut. No release had this.

**Cause.** [The fix for revoked guests](old_file_readmits_revoked_guest.md) took the spent number of the first revocation, which stays in the region file, for a new one.

**Fix.** It counts only a revocation that no plan has carried out.

**Tests.** The script.

**Cost.** None.
