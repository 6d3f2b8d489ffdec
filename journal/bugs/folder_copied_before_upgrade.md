# A waiting call of 0.3.0 was made twice if its folder was put back

**Found by** the tester `steward`, a model.

**How it showed.** Ana's folder was copied before the upgrade, with a call waiting. The call went and was closed. The copy was put back, and the desk had the call again as new.

**Cause.** Such a copy looks like any folder at its first start after the upgrade, as 0.3.0 left no mark of its runs. A waiting call of that release has no nonce, and each life drew its own.

**Fix.** That nonce follows from the draft's id, so both lives make one call. The manual now names this among the copies that go unnoticed. The tester also saw texts wait two minutes after it, which [branches](forgotten_text_overtaken.md) have ended.

**Test.** `a_waiting_call_of_version_3_is_one_call_however_often_its_folder_is_put_back`, in the client's `calls.rs`. The tester's script needs the program of 0.3.0, so it is not among the checks.
