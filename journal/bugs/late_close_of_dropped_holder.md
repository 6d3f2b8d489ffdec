# A dropped holder's close was lost by radio

Found by a tester, which is a model.

**How it showed.** The other desk kept the call as new.

**Cause.** The note named her by initials, which the newer plan could not write out.

**Fix.** Initials are also written out from the signatures that the call has, such as her take.

**Test.** `checks/bugs/calls/late_close_of_dropped_holder.py`.
