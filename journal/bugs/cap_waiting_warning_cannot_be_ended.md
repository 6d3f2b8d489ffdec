# A warning that awaited a later block could not be cancelled

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south kept its warning while its block was yet to take effect. The alerter's app listed that warning as cancelled, and refused the office's cancellation of it.

**Cause.** [The first fix for later blocks](cap_later_block_cancels_meanwhile.md) kept it in force only for readers.

**Fix.** Alerters see such a warning in force too, so files and commands act on it.

**Tests.** The script of this name.

**Cost.** None.
