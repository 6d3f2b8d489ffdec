# An evacuee refused a card that mail could reach

A tester, which is a model, found it. With only a voucher, her app said that no treaty carries mail to a third county, while her texts arrived there.

**Cause.** A voucher added only the host's own row.

**Fix.** The app takes the host's word for where mail goes, for cards and the network line. That word makes no other county a host.

**Test.** `checks/bugs` has the script `evacuee_refuses_reachable_card`, which fails on 0.5.0.
