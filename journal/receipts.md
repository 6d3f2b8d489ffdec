# Fewer receipts on the air

## The problem

Receipts were 12% of the bytes on the narrowest trunks. One is 17 bytes, of which 16 are the tag, so it can't get shorter. It can only cover more, or not be sent.

In a 250-node storm (`shore`, seed 1), 55,279 messages came slowly, in 25,661 conversations. Replaying their arrival times gives the receipts that each length of hold would need:

| hold | none | 1 min | 5 min | 20 min | 1 h | 2 h |
| --- | --- | --- | --- | --- | --- | --- |
| receipts | 49,339 | 43,028 | 35,541 | 31,146 | 27,204 | 25,779 |

Apps already held for 20 minutes, but only when the way *back* was busy, and it often isn't. A message's own age shows that the way *here* is, and that more may be behind it.

## What was tried

Bytes of receipts on the air, in `harbor sim --modem sx1262` on that storm, with the nodes of commit e2d2872.

| rule | seed 1 | seed 2 | median wait for "delivered", seed 1 |
| --- | --- | --- | --- |
| Hold only while the way back is busy | 2,065,191 | 1,057,340 | 5,389 s |
| And skip a first duplicate's receipt while the way back is busy | 1,997,466 | 1,029,532 | 5,409 s |
| And skip it on any radio path (chosen) | 1,573,359 | 854,261 | 5,820 s |
| And hold for as long as the message took, up to 20 minutes | 1,418,486 | 754,588 | 5,920 s |

With the chosen rule, all bytes on the air fell by 4% and 3%. The texts' p99 did not improve: 3,325 to 3,921 s, and 2,933 to 2,974 s. Other small changes move seed 1's as far.

The last rule saves another tenth of the receipts, but no air in all on seed 2, as repair rises. It also holds the receipt of a lone message that waited out an outage, on a network that is
idle by then, and `a_refresh_tells_a_home_that_has_lost_its_disk` failed for that. It is in `experiments/envelope/hold-by-age.patch`.

## Wrong guesses

- Longer holds alone looked like the answer, and saved 13% with the earlier nodes. With the present ones they saved nothing on two seeds of three. Repair rose by 13 to 17% there, and each repair brought a
  duplicate, which earned a second receipt while the first was still queued. Duplicates were the larger cause.
- Holding for an hour in place of 20 minutes saved 3% more, which is not worth the risk of an app that goes offline.
- Making a slow emergency's handshake wait for twice the outlook changed handshakes by under 1%, so it kept its 5 minutes.

A hold lives in the app, and a phone is open for a minute at a time. So a hold is at most four times the app's stay so far. That cost nothing in the storm, where a limit of one stay gave up over a third of the saving.
Handing the receipt to the node with a time to send it would be better still, and is untried.
