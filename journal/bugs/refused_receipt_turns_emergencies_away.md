# A refused receipt turned emergencies away from a neighbour

**Found by** a tester, a model, as a lead.

**How it showed.** Receipts have room up to 82% of a store, and emergencies up to 92%. Between those, each refused urgent receipt sent emergencies the long way round for 30 s.

**Cause.** The router shunned a neighbour for all urgent bundles, whichever it had refused.

**Fix.** A refused receipt now turns only receipts away.

**Test.** `emergencies_take_a_longer_way_for_a_while_past_a_neighbour_that_refuses_them` in `harbor-routing`.

**Cost.** One more search while some neighbour refuses receipts.
