# One stored place for calls and alerts

A visit is a whole second app. Four pieces of code each worked out which one should make a call, mostly from the live link: the page, the commands, the session and the status. Testers, which are models, showed eight bugs that came from that.

## The choice

`Device` stores one network, which only an attachment or the resident's choice of a visit changes. The status marks it, and the page and the commands follow the mark. Words in a call's thread and **Send again** name no network, so the device routes those itself.

A stored place brings a fault of its own. A call that is made on the road waits for the county that she has left. So when the desks change, each call that no node has saved is made again at the new ones. It keeps its label under every identity, so that a repeated command or a journey to and fro makes it at most once in each.

| Option | Why not |
| --- | --- |
| Route every `call` inside the device | The interface says that a `call` without `as_guest` goes to her own desks, and the page needs a way to say that |
| Copy a visit's calls into her own store, for one list | It is the better end state. Ids and revisions are each store's own, so it needs a new kind of line. It was not built |
| Send words in an old thread only to the new desks | A boat may be on its way for the old call, and its dispatcher needs to hear that she is out |
| Send calls to a network with no treaty unasked | Anybody can set one up. It gets a call only by the emergency form, the line at the top or `--visit` |

## Costs

Two counties' desks may get one call, as a host also carries the first copy home. One that waits for a host that she has left is given up once a desk shows the other. A `call` that starts the app with no gateway in reach takes 1 s longer.

`tests/travels/random.rs` of the engine plays seeded journeys of a whole device among three counties' real nodes, with lost links, restarts, restores, new plans, calls and alerts. Seeds 1000 to 2999 pass. It has no replies, border traffic or CAP files.
