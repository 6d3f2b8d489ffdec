# A file that could never fit its gateway was told to try again

**Found by** the tester `ledger`, a model.

**How it showed.** A photo of 5 MB from an empty gateway of 8 MiB was refused with a time to retry, and no largest size.

**Cause.** Every want of room was `Refusal::Quota`, also for a file of over 55% of the whole quota.

**Fix.** Such a file is `TooLarge`, with the smaller of what the gateway and the way would take. The app's words for that now name gateways as well as links.

**Tests.** `a_file_that_a_gateway_could_never_hold_is_refused_with_a_size_that_goes` in `node/core/tests/node/large_files.rs`, and the script of this name.

**Cost.** The limit is 54.9% of the quota, so that the size which is named also fits beside the store's own records.
