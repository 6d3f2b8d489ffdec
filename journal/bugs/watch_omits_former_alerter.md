# The watch left out a former alerter's voided key

A tester, which is a model, found it. It did not say which nodes still honoured that key.

**Cause.** It compared only the plans' listed alerters.

**Fix.** It compares their former ones too.

**Test.** The script of this name in `checks/bugs`.
