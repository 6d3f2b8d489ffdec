# An alerter that had stepped back signs a CAP Update blind, if it has no gateway

Found by the tester `closing`, a model. [The fix for one with a gateway](displaced_alerter_update_leaves_warning.md) leaves this case. 85cb530 issues nothing.

**How it showed.** A spare laptop issued "Leave now". The usual one opened the Update while its gateway was off. Residents then had both in force, and opening the file again changed nothing.

**Cause.** The command takes the identity back, and goes on although it has not caught up.

**Fix.** None has been tried, and **it is open**. A second opening could end what the file refers to. To cancel the earlier alert by hand should work, but was not tried.

**Test.** The script, which is expected to fail.
