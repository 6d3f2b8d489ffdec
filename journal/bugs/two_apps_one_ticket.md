# Two apps can get one ticket

Listed as a limit by the models that wrote the product. **It can't be ruled out, and is left as unlikely as it was.**

**How it would show.** Two apps with one ticket have one key, so each can read any call of the other's that it records.

**Why no design rules it out.** A desk that was just added or restored must open a call with nothing but the call and the dispatchers' secret. So the key is a function of the call's clear header, and two apps with one header have one key. To give out no header twice, a dispatcher would need to know all that were ever given out, by desks that are cut off and by her own lost device too. Only a header too long to meet by chance avoids that.

**How likely it is.** A ticket is the mailbox and 20 bits of a hash that only dispatchers can work out, so nobody can search for one offline. A dispatcher grants four for a mailbox, and none that she knows to be another app's. Someone who aims at one resident has a chance of 4 in a million at each dispatcher who lacks that resident's enrolment, and none at the others. By accident it needs one mailbox, those 20 bits and such a dispatcher.

**What a longer one would cost.** [A check of 64 bits](../calls.md#the-ticket) adds 6 bytes to every call, and a call with its own key adds 30, which took the p99 from 2.8 s to 4.0 s. It would also change each ticket that apps and desks have stored. It was not built.
