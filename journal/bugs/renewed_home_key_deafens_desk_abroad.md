# A dispatcher abroad gets no plan once her home gateway has a new key

**Found by** a tester, which is a model, on the release's code. **It is open,** and no fix has been tried.

**How it shows.** After `keys --renew` of that gateway she gets no later plan. Once the key for calls changes she can open no new call, and is not told.

**Cause,** which was only read. [The plan's step](revocation_deafens_desk_abroad.md) is sealed under the gateway's new key, which only that plan names.

**What is left to try.** Seal the step to her key alone, as a plan proves itself.

**Test.** The script of this name, which is expected to fail.
