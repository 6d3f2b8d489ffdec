# Limits of custody that stay, and eased tests

A model that wrote none of this code looked at each. They were admitted in the manual, or found by earlier testers, who are models.

## A forged note sends a moved resident's mail astray

Only a node of the plan can forge one, as notes by radio are a node's word. A signature would take a note from 11 bytes to over 100, on the channel where notes already wait an hour. And it would not close the hole.
The same node can say that it is the shortest way to any target, take custody, and drop the mail, since no node can check another's word on its own links. So no fix to notes keeps mail from a captured node.
It reads nothing, the sender is told "expired" and never "delivered", and revoking the node ends it. Nothing was built.

## Bundles circle while nodes disagree

[A budget of hops](../loops.md) ends every circle that prices make. What is left needs two nodes that disagree on a fault. Neither can know which is right until news comes, so a bundle can only be dropped, held or tried again.
The first breaks a promise, and the second strands it if the news is lost. So it is tried again, ever less often, and each pause repeats the news. `where_nodes_disagree_on_faults_every_bundle_comes_to_rest` holds that.

## An evacuee's emergency took 1,621 s

That is the slowest of `evacuation` on `shore`, seed 1, in [the audit](../custody-audit.md), where recipients are away for about 1,000 s. It was not traced again. The heir can send a spare only to shelters that it has heard of,
so one for the first to reach a new shelter waits for a note. That [is fixed](first_evacuee.md).

## `export` takes nothing from a node that only radio reaches

A stick is written at one node, so such mail would have to cross the radio first. Mail with no route already does: it goes to the first heir that has one, and heirs are gateways before all else.
What stays at a radio node has a route, or no way to any gateway, and fetching the first kind would spend the air that it waits for. `export` at that node takes it.

## Eased tests

| test | now |
| --- | --- |
| A refused emergency's tries had gone from under 10 to at most 15 | Under 10 again, and it must still arrive within 260 s of there being room, where the first test allowed 1,000. The code needed no change |
| `hardy.rs` no longer showed that Hardy's word releases nothing | It stops the far node, and requires that the near one keeps a photo |
| `one_sender_cannot_use_up_a_node` no longer holds flagged messages to a text's share | That clause refused emergencies at 43% full, against the brief, so it can't come back. Every other clause stands, and the flood must also leave room for ten more callers |
| Nothing noticed if an app or a command stopped syncing | `power_loss_after_commands` does, beside `power_loss_after_saved` for nodes. Both fail with `fsync` and `fdatasync` stubbed out |
