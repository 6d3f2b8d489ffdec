# Rolls that spend a neighbour's duty

In fault seed 101,100,551 with `borders`, 82 receipts and five texts were still queued a day after the last fault.

Four evacuees sheltered at a node that had Wi-Fi to their county. It took a district that links reach for a keeper that links reach, and so repeated their rolls every minute. Beyond the border those needed two channels with a duty of 1%, where notes took 130 kB in the day against the texts' 32 kB.

A node that its county's sketch shows with no link is no longer taken to be reached by IP. That alone would leave the same flood wherever fiber is cut beyond the border, which a shelter can't see. So a border also passes the same roll onto the air only once an hour.
