# A county's only dispatcher declined every call while she was abroad

Found by a tester, which is a model.

**How it showed.** Her county was dark, and the caller was at her gateway. Her app declined the call 8 times in 90 s.

**Cause.** The fix for [call_stays_with_dispatcher_abroad](call_stays_with_dispatcher_abroad.md) declined each call unread. Only the answer does harm, as it ends the search for a desk, and no gateway abroad can move a call on.

**Fix.** Her app shows the call, and leaves it with the nodes until she has taken it. It answers the caller only if the plan lists no other dispatcher. A node at home that has no desk left to try sends her a copy.

**Tests.** The script, `call_from_home_misses_desk_abroad`, and `a_dispatcher_who_is_abroad_gets_a_call_that_no_other_desk_can_take` in the engine's `travels`.

**What failed.** At first only her marks went to the other dispatchers, as letters. A new tester found four bugs in that: [a call that is put back](call_put_back_abroad_reaches_nobody.md), [later words](holder_abroad_misses_later_words.md), [a close](closed_call_stays_new_abroad.md) and [replies](reply_from_abroad_hidden_from_colleague.md). [Letters now carry the whole value](../dispatchers-abroad.md).
