# A notice board beside the alerts

**The problem.** The only public word was an alert, with its siren. A county that lists 100 water sites would have sounded 100 sirens, and only an alerter could have done it.

## How they spread

| option | why not |
| --- | --- |
| A silent flag on an alert | It needs no new code to spread. But a summary lists each live alert in 6 bytes, as flash news. With 200 notices that is seven frames ahead of texts in place of one, and notices would use their alerter's allowance for orders |
| Ordinary mail to each gateway | It is 120 copies over the trunks, and reaches no node that comes later |
| Their own rider, which compares digests | Chosen. Two nodes that agree say so in 29 bytes, however many notices they hold |

Only the last was built. Its tests are in the stack's `tests/bulletins/notices.rs`, on ideal modems at 3 kbit/s. There two nodes that hold 100 notices and differ in two take under 2,000 bytes to agree, and then under 2,000 bytes a day.

## No clock at a node

Alerts have ages that nodes count, and several bugs came of that. A node keeps the latest version of each notice whether or not it has expired, so all nodes come to hold the same bytes and no digest depends on a clock. Only a reader's clocks hide one. The cost is that a wiped node also fetches the notices that have expired, after the newer ones.

## The share

A share for each node would let 30 members of a channel take 30 shares. Each counts what it hears too, so a channel keeps to one.

Notices wait while an emergency or a text does. That alone would starve them for the hours that a storm's backlog lasts, which is when people look for water. So after ten minutes they go ahead of texts, in a quarter of their share: 0.25% of the channel.

No storm has been played with notices in it, and no channel with hidden members.
