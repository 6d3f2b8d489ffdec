# An evacuee in another county

## The problem

A card from another region was refused, and an evacuee who crossed the county line had no mail. In the reference `evacuation` with three counties, about half of the evacuees' texts are for someone who shelters abroad.
A host must be able to tell her home where she is, and yet no neighbour's word may divert anybody's mail.

## The app

These were settled by reasoning, so they have no numbers.

| question | chosen | ruled out |
| --- | --- | --- |
| Who renames nodes? | The app's end of the link. The client and its records keep their home county's names, so nothing stored changes | The host, which would need a county for each session in every answer |
| How does she call the host's desks? | As the guest that [visits](visitors.md) already had. Her own identity follows that guest to its gateway, for mail only | One client with two plans. Tickets, enrolment, alerts and their areas would each need a county |
| Who keeps the host's plan? | The guest, which already stores it and refuses an older one | A second copy beside her own |
| Is a host visited unasked? | Yes, if each plan has the other's founding key | Asking first. Her own operator has vouched for it |

At first, an app that had not seen its county's plan since the treaty could only visit, as a host's plan can't vouch for itself. Now it carries a *voucher*, which her operator signs with the treaty. That adds 140 bytes to a county's row, and the first signer needs a third exchange of plans to get theirs.
Having every host node hold her county's whole plan would undo the bound on a node's state. Attaching on the host's word alone would show her key and her traffic to anyone who sets up a gateway.

## Telling her home

Each figure is one run of `evacuation` on `grid` and `sx1262`, with 750 nodes and seed 501, cut at second 6,238. It is for the 2,992 texts to those who shelter abroad, from when both ends were attached. A text that was still on its way counts as the slowest.
The run with passes is of a later build, which also had other changes to routing and the radios.

| option | bytes for each resident | median, s | p90, s | still on their way |
| --- | --- | --- | --- | --- |
| One flat region, where a shelter's word is enough | 11 | 167 | 312 | 66 |
| Her key and signature | 102 | 312 | not reached | 324 |
| **A tag from a pass, and the signature only on request** | 20 | 200 | 594 | 85 |

Played to their ends, both runs with counties kept every promise by the reference judge, and showed every message. Its `reach_normal_p99_s` was 2,193 s with signatures and 398 s with passes. Emergencies had a median of 4 s in all three, as a crowded shelter gets spares of them.
The signatures' code is the fallback, for a refuge, for an app with no pass, and for a county that has lost a key. A pass comes from the gossip key, which a revoked node's thief keeps. A secret that each plan renews would keep passes after a revocation, and was not built.

Two more were ruled out. An unsigned word that only draws spare copies would still give any neighbour a resident's traffic. Asking for a signature only once mail waits saves little, as most evacuees get some within the hour.

## A keeper that can't be seen

No news crosses a border, so a shelter never hears that a keeper has died. It repeats its roll, and the keeper answers only what is wrong.

A county that is nearly gone was worse than one that is wholly gone. Each surviving mast made itself the keeper of every home, so her notes ended at one and her mail at another, and neither of a test's two texts was shown in two hours.
Putting the refuge ahead of such a remnant would send a cut-off valley's own mail abroad. So the remnant stays the keeper, and sends the refuge one spare of each note and of mail that it can't place.

## A wrong guess

The veil first marked a sender from abroad in the top bit of its public key, which X25519 leaves unused. The key is an Edwards point, whose top bit is a sign, and 75 tests failed. It has a header of its own now.
