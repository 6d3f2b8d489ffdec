# A stick that was used again brought its old photos again

Found by a tester, which is a model.

**How it showed.** They filled a small store, and kept the one new photo out.

**Cause.** A node forgot a stick's files as soon as an import was whole.

**Fix.** It remembers them. Only a stick with nothing new is imported whole again, as its operator must then mean that.

**Test.** `checks/bugs/operator/reused_stick_refills_store.py`.
