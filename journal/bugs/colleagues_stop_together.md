# Two colleagues who stopped together handed a call only to each other

Found by the tester `shifts`, a model. The models that wrote the product had listed its kin: a desk whose terminal is closed, that runs in a browser alone, or that dies while its caller's app is closed.

**How it showed.** Two dispatchers pressed Ctrl-C half a second apart. Their untaken call had reached no staffed desk 100 s later.

**Cause.** Once a call was shown, only apps knew of it. So each way for an app to stop needed its own last act, and most ways allow none.

**Fix.** A dispatcher's app leaves each open call with its gateway, and tells it when that is taken or closed. The gateway stores it, and sends an untaken one on once no app that has it is attached. The hand-over at Ctrl-C is gone. [calls](../calls.md#keeping-a-shown-call-off-one-device) has the designs that lost.

**Test.** The script, and `crates/resident/engine/tests/calls/standby.rs`, first of all `it_goes_on_when_its_desk_has_died_and_its_callers_app_is_closed`.

**Cost.** A call goes on 15 to 60 s after Ctrl-C, and not at once. Each call is written to the desk's gateway up to twice more. That gateway learns when a call is taken and closed. There is a new packet on the app link, a new type of record at nodes, and a new table in the client.

A desk that goes dark now has all its untaken calls sent on, which takes air from new ones. On `calls`, `grid`, seed 201 with `--modem sx1262`, where no call is ever taken, later calls had a p99 of 28 s, against 16 s with this turned off. The burst's was 2.2 s against 2.4 s. Two builds from the same hour, both with it on, gave 34 s and 71 s for later calls, so one run says little, and the target of 60 s is not assured.

A later run of that seed, to 1,000 s, traced the tail. The desk that goes dark at 200 s has 61 untaken calls, which reach other desks between 229 and 303 s. Of 340 calls made after 150 s that had a gateway, the seven that waited over 30 s, 42 to 61 s, were all made between 219 and 243 s.
They queued behind those older calls, on the way to a desk whose own gateway had just died. No timer or rule held them back. The older calls are with nobody too, so their place in the queue was left as it is.

**A second fix.** If the desk's gateway went down with its apps while the caller's app was closed, nothing that knew of the call was running. So the caller's app now leaves a shown call with her own gateway, which sends it again after 2 minutes with no way to the desk's.
That costs no air while the desk's gateway stands. A mark or a reply that comes for her ends it, and so does a move or a restart of the node, after which it could only send what may be closed.
A copy at a neighbour of the desk's gateway was rejected: every mark would have to follow it, and a cut link would send all of a working desk's untaken calls on.
The tests are `it_goes_on_from_its_callers_gateway_while_its_desks_gateway_and_apps_are_all_down` and the one after it.

**Still open.** If her gateway is the desk's own, or has restarted, the call waits until that gateway or any app that knows of it starts. Any set of holders can be down together, so only a copy at every desk would end this, and that multiplies the scarcest traffic.
`known_issue_a_call_goes_on_while_its_callers_and_its_desks_gateway_and_apps_are_all_down` shows that wait.
