# A restored desk lost a caller's name

Found by a tester, which is a model.

**How it showed.** It showed "Unknown", while a colleague had the name.

**Cause.** An enrolled caller leaves her name out, and only she was asked for it.

**Fix.** The first desk that knows the name adds it to the call, as a sealed remark.

**Tests.** The script, and `a_restored_desk_has_the_name_of_a_caller_who_is_off` in the engine's `calls`.

**Cost.** About 30 bytes and the name, for each whole call that goes by radio.

**What failed.** Fault trial 51007570 must settle in 16 hours. Eight untaken calls there are shared among six gateways, across a relay with 1% duty that is busy for the whole time. One call's word crossed it about 20 times. Savings on rows, and a prefix by which gateways could leave names off the air, were tried and dropped. They gave the trial no margin, and a desk that only radio reached could stay without the name.

| attempt | the trial, in hours |
| --- | --- |
| No names, on several builds | 14.6 to 15.8 |
| The name in every call | 16.2 to 17.9 |
| A desk asks in a remark, and any dispatcher who has the name adds it | 18.7 |
| No names, and no content for a gateway with our digest | 13.7 |
| That, and the name as an ordinary remark | 17.0 |
| The name only for desks that lack the call, and no word for those that have it | 17.0 |
| That, and [a way of their own for moves](moved_call_waits_for_duty.md) | 13.8, and 17.1 on a later main |
| That, and [repeats after a relay's loss](dead_relay_blocks_later_calls.md) | 17.8 |
| The name as an ordinary remark, a way for moves, and no savings, which is what landed | 17.3 |

Each is one run. Small changes move the trial by hours in either direction.

At first the remark overruled the name that a desk knew, so a restored desk spread an old one. A tester, which is a model, found that, and `restored_desk_spreads_old_name` shows it.
