# Enrolling with the nearest desks

## The problem

An app enrolled with every dispatcher, at about 1.3 kB a pair in the simulator. With 500,000 residents and 118 dispatchers that is 77 GB, so `calls` could not be played at 5,000 nodes.
One new dispatcher made every app enrol with all of them again. Homes beyond the plan's first 4,096 got no ticket, so each of their calls was 30 bytes longer.

Any dispatcher can open any ticket. All that a desk gains by an enrolment is the caller's name, which her calls then leave out.

## The options

The pairs are counted from the plan, with three dispatchers at a desk. The last option was built first, and the product now has [a mix of it and the second](#a-call-that-passes-every-near-desk).

| option | pairs | what it costs |
| --- | --- | --- |
| Every desk, as before | 59 million | |
| No name is enrolled, and each call has it | 0.5 million, for the ticket | About 10 bytes on every call, which has 34 beside its words |
| The nearest two, and any other desk asks the caller | 3 million | A call that moves on has no name if her phone has died |
| The nearest three, and the name travels with the call | 4.5 million | About 35 bytes in a call's value, which crosses the air only when the call moves |

Three leaves every region with up to three desks exactly as it was.

The first design had a hole, which showed while its tests were being written. A far desk that had once asked for the name would have kept it after she changed it, and shown the old one on a later call.
So an app lists who was told, and tells them of each change. A restored app has lost part of that list, and one from 0.4.0 never had it, so both tell every desk.

## A call that passes every near desk

A call that set out by radio for a near desk left the name out, and a near desk added it to the call's value for the others. If all three were dark, a far desk showed the call with no name, and could only ask a phone that might be dead. These were weighed by reading.

| option | verdict |
| --- | --- |
| The node that sends a call on adds the name, sealed | Any relay may send it on, so each would need every resident's sealed name |
| The far desk asks her home for a sealed name | Her home may be as dead as her desks, and it would learn who has called |
| Desks share the names that they hold | Every desk holds the whole region's names again |
| With seven desks or more, every call has the name | Chosen. It costs a byte more than the name, about 10 in all, and the remark that carried names between desks is deleted |

Regions with up to six desks enrol with all of them, and their calls are as short as before.

## Tickets beyond 4,096 homes

A ticket is 48 bits: a hint, 12 bits of the home and a check of 20. More bits for the home would weaken the check, and a longer ticket would lengthen every call.
Instead the home's four high bits go into the ticket's key, and a desk tries the sixteen values. Tickets of the first 4,096 homes are unchanged, and open at the first try.
