# A call that was taken and closed was said to have reached nobody

Found by the tester `apps`, a model.

**How it showed.** The caller closed her app at Saved, and opened it four days later. It said "No desk answered in three days".

**Cause.** The desk's answers had expired at the node, and the page stated what the app can't know.

**Fix.** An expired call reads "Not confirmed. It may still have arrived", as a text does.

**Test.** `checks/bugs/calls/answered_call_said_unanswered.py`, in a browser.
