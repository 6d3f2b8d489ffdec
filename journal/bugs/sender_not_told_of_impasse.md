# A sender was not told that a county between had no way on

**Found by** a model, as what an earlier fix had left.

**How it showed.** The county between had ended its treaty with the far end. Her app said that messages arrive in seconds, until hers expired.

**Cause.** No news crosses a border, and her own plan still had the old one on its chart.

**Fix.** `border/impasses.rs`. A county that hands mail back for want of a treaty says so in a note. Gossip spreads that, and apps are told of no path if the chart has none without that county.

**Tests.** `a_sender_is_told_that_a_county_between_has_no_way_on` in `harbor-node`, and the test after it.

**What failed.** We first meant to go by the dead ends in the trails of mail that comes back. Windows, repairs and brief cuts write those too, and a neighbour could name any county.

**Cost.** One short note to each neighbour every 10 minutes, while such mail comes. Older nodes drop it, and count it.

**What is left.** A cancellation ends the word too, until the next message. [Two other gaps](impasse_outlives_renewal.md) have been closed.
