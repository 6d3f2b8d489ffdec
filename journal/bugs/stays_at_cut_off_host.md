# The app stayed at a host whose border was cut

A tester, which is a model, found it. An emergency waited for four minutes with a gateway of her own county in reach.

**Cause.** Any host counted as connected.

**Fix.** A host that has no way to her home counts as cut off, so the app looks at her own gateways. It still ranks above any of those that is cut off too.

**Test.** `checks/bugs` has the script `stays_at_cut_off_host`, which fails on 0.5.0.
