# A restored dispatcher's reply stood above her older ones

**Found by** a tester, which is a model, on real processes.

She replied from a restored app before it had her calls back. [The same bug in plain use](returning_desks_reply_stands_above_older.md) has the cause, the fix and the cost. The script of this name shows this trigger.
