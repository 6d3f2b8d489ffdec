# Calls for an absent dispatcher abroad filled a border's radio

**Found by** a tester, which is a model, on real processes. It came with [letters between a dispatcher abroad and her home's gateway](../dispatchers-abroad.md).

**How it showed.** Bob was last in another county, and his app was off. Eight calls that a colleague took, answered and closed at home used 21 s of a border with 1% duty, and held up a text.

**Cause.** His home sent him each taken call at every change, whatever the way cost.

**Fix.** Unless links lead to her, a taken call goes only when her app lists its calls, as it does at each start. One that she has then goes again only for a new word or mark, or when she writes of it.

**Test.** The script of this name, which failed without the fix.

**Cost.** Beyond a radio, a dispatcher who is on shift doesn't see a call that a colleague takes at home meanwhile, until it needs a person or her app next starts.
