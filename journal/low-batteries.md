# A node that is running out of power

## The problem

Solar nodes go dark at night. A node told the watch a percentage if Linux knew one, and did nothing about it. The chargers and sensors that solar sites really have don't appear among Linux's power supplies, and most tell only a voltage. The planner assumed that power never fails.

## Telling the others

I considered three ways, and built only the last.

- **A new fact on the air, "low battery".** Every rule about facts would need a case for it: repeats, restarts, borders and challenges.
- **Saying that the node is down before it is.** Its last hours would be wasted, and it may be the only way for an emergency.
- **The words that nodes already have.** A low node calls its links unstable, as one with a full store does, and reports 58% of its duty as spent. In its last minutes it says that it can't keep custody, as one with a failing disk does. No wire format changes, and the fault simulator already plays what the others do about each of those.

The share of 58% makes a modem 4.5 times as dear for texts. That is over the factor of three at which texts leave their usual gateway. A share over 60% would have told receipts to expect a wait of half an hour, which puts off every repair. Channels with no duty ignored the spent share, so they now price it too.

## Handing mail over

The mirror already takes custody from a ward that says that it can't keep mail, so the last minutes needed no new rule. In `a_home_in_its_last_minutes_leaves_nothing_to_wait_for_when_it_goes_dark`, a reader has both texts at the heir 10 s after the home goes dark. Without the warning the mirror waits for 60 s.

I ruled out sending a radio-only home's mailboxes to its heir, by reasoning alone. Each waiting text would cross the air twice more every night, to the heir and back, in a storm that is bound by the air. The origins keep those texts anyway.

A node in its last minutes gets no texts for its residents, so a meter that sticks at zero would silence a gateway. That state therefore ends after ten minutes, and comes again only after a recharge.

A tester, which was a model, found that an attached reader got no texts in those minutes, while his app said that messages arrive in seconds. Those are his last minutes to read anything, so a gateway now hands over only while no app is attached. Doing both would need a fact of its own, by which an heir keeps the mail and still forwards it.

## The time that is left

A meter's own forecast is best, then the measured fall, then the stated load. A fall is never measured from a voltage. A LiFePO4 battery drops from 13.6 to 13.15 V soon after dusk, which by the curve is 44 points in half an hour and would foretell the end within the hour.

The two curves are rounded from common makers' charts, and have met no real battery.

A battery of 100 hours has two hours left at 2%, so the ten minutes ended long before it did, and the node took its mail back. I found that while giving simulated nodes a battery. The state now lasts for twice the forecast, up to three hours, and ten minutes more.
