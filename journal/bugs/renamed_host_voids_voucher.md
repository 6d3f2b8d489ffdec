# A host's new name voided its vouchers

A tester, which is a model, found it. An evacuee whose app had missed the treaty could only visit.

**Cause.** A voucher signs the host's name.

**Fix.** A plan with treaties keeps its region's former names, and an app tries up to 16. It shows the name that was vouched for. Leaving the name out of the voucher would not have mended those that exist.

**Test.** `checks/bugs` has the script `renamed_host_voids_voucher`, which fails on 0.5.0. See also `only_its_own_operators_word_since_its_plan_gives_an_app_a_host` in the region's `tests/counties.rs`.

**Cost and what is left.** The plan grows by each name.
