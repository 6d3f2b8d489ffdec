# Calling for help at a gateway of another region or version

## The problem

Two scripts, written by models, showed a phone beside a working gateway that could not call. In one, two regions served their pages at 10.73.0.1, and the browser brought the first region's identity to the second.
In the other, a phone had been prepared under the release before. Both calls stayed "Not sent yet". The client and the engine's store were being rewritten at the time, which favoured designs that left them alone.

## A visitor

Only the last of these was built. The others were ruled out by reasoning, so they have no numbers.

| option | verdict |
| --- | --- |
| One identity with a second plan, as the design notes first had it | The host would see her lasting key as she attached. Every node number in the client's records would need a region |
| A port for each region, and so an origin for each | It helps only walk-up phones, and a false hotspot can serve any port |
| Swap the store, and run one engine at a time | Her own app would stop looking for its gateways, so a false network could keep her from them. Scripts would silently act on another identity |
| A second worker on phones, and a second host on laptops | The rules would be written twice, in JavaScript and in Rust, and two workers would each need the tab's lock |
| One list that merges both networks | Both have the same key for the desks' conversation and overlapping message ids, and a stranger's words would stand among her own |
| **A guest app beside her own, behind one `Device`** | Chosen. The client, the store, the node and every format on the wire are unchanged |

Nodes already gave their plan to an app that had not attached, so that an app could learn of a new gateway. The visitor asks the same question.

Nothing is visited unasked. Anybody can sign a plan, so an automatic visit would let any hotspot sound a siren on every phone near it. The emergency dialog's own button counts as asking, so a call takes no more presses than at home.

A call that was waiting is copied to the host, and not moved. A false network could otherwise swallow it. The price is that her own desks get it too, perhaps days later.

One promise can't be kept. A walk-up page runs whatever code its address serves, so a host that alters the code can read a walk-up identity from another region. No page can hide its storage from its own origin.

## Another version

| option | verdict |
| --- | --- |
| Gateways keep speaking every older link | That freezes the packets, the call's envelope and the desk's answers, all of which changed in this same release |
| A small frozen protocol for calls alone | The gateway would have to turn it into a call of its day, and so read it. Answers need a second frozen format |
| **Open the gateway's own page, with the words in the link** | Chosen. One byte and one link are frozen. The gateway could read the call, as with any walk-up caller, and the dialog says so |

The page replaces the app in the same tab, as a browser may block a new one. The words stay in the app's draft, in case it fails to load.

## Siblings

Looking for other things that a phone can hold gave two more: a store of a later release, and a store that a suspended tab has open. Both now use the temporary identity that a full phone has.

## A wrong guess

The first test of privacy searched the host's logs for her own key. Its control, a search for the guest's key, failed too, so it proved nothing. The link's own test now shows that a stranger hears one packet, which asks for its plan.
