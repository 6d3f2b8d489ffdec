# An old region file, or a renewed treaty, trusted a revoked guest again

**Found by** a tester, which is a model, on real processes.

**How it showed.** An operator revoked a neighbour's stolen node. `treaty` on an old copy of the region file signed a plan that trusted it, and its mail passed. `end-treaty` and then `--renew` did the same.

**Cause.** A guest's revocation was only a line in the region file. The plan recorded it as an absence, as it must for the guests of a treaty that has ended, who may come back.

**Fix.** `sign` voids the key of a guest that `revoke` named, or that is revoked although its treaty stands and its own county trusts it. The second test also finds those that were revoked under 0.5.0. `treaty` keeps a guest with such a key revoked and says so, and nodes and apps refuse any plan that trusts it.

**Tests.** `a_revoked_guest_stays_out_through_a_treaty_on_an_old_file_and_a_renewal` in `harbor`, and the script.

**Cost.** 8 bytes in the plan for each revoked guest. One that was revoked by mistake needs a new key from its own county.
