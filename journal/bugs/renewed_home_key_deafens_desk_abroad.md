# A dispatcher abroad gets no plan once her home gateway has a new key

**Found by** a tester, which is a model, on the release's code.

**How it shows.** After `keys --renew` of that gateway she gets no later plan. Once the key for calls changes she can open no new call, and is not told.

**Cause,** which was only read. [The plan's step](revocation_deafens_desk_abroad.md) is sealed under the gateway's new key, which only that plan names.

**Fix.** [Her letters and the steps need no particular gateway](../dispatchers-abroad.md#letters-that-need-no-particular-gateway).

**Test.** The script of this name.
