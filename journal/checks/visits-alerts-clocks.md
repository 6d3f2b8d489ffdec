# A check of visits, alerts, and the labels for time and blocks

The tester is a model that wrote none of this code. It used real nodes, apps, Chromium and Firefox in network namespaces, and libfaketime.

## Found and mended

Each has a test that failed before.

| what happened | the fix |
| --- | --- |
| After a gateway lost its disk, an alerter's app offered its "Evacuate now" again, though it knew that a colleague had cancelled it | The app offers the version that holds, and a node takes a revision from any listed alerter |
| Two alerters opened one CAP file in the same second. Each app then refused the Update and named the other. That ended 90 of the 162 stories with clocks at most a second apart | Alerters take the seconds in turn, so their numbers differ. A wider number would have changed scripts' output and the stored records |
| A call that waited for a network which she had left was offered nowhere after a restart, even at her own gateway. Nor was her own waiting call, once she had pressed Visit | The line at the top offers the waiting calls of every network |
| A stranger's link added "False alarm" to a resident's open call, and sent a name that she had withheld | See below |

The question about the time now also names the device's zone, in which the answer is read. No test shows that.

### The link

Always asking would cost the outdated phone its one press. The referrer proves nothing, as a gateway doesn't know other counties' sites. An identity in memory would lose its answers at a reload.
So a link acts by itself only where its writer gains nothing over calling from their own phone. A stranger can still begin a call from another's identity, which that page shows. Someone who has called by hand from the gateway's page, and then again from an outdated app, presses twice.

### A date that has come round

Since a clock no longer ends a text, one can be sent after its date has come round. An 11-day-old text was shown as 9 hours old, where 0.4.0 never delivered it (`overdue_text_arrives_as_new`).
Sealing it again with a whole date would cost its forward secrecy. Keeping its key for that would also keep the key of its train. Overstating its age would mend only one turn of the date, and would shorten its life on the nodes.
So a small dated note goes beside it, as a kind of handshake. That costs one receipt-sized bundle for every six such texts, and its load on the radios was not measured. A text still looks new if its sender's app sends no note.

### A clock that is put right during a block

Where the reader's fast clock was put right during a block, the block began after its end by that clock, and its texts had no label. A gateway's clock now times the start, if the device's is unconfirmed then or has gone back since.

## What held

- Three regions on one walk-up phone, with the browser killed after each call. A full walk-up phone as a visitor. A host's new plan during a visit. A phone both outdated and foreign. These are now in `phones/visits.test.js`.
- Drafts and saved texts through four days with the power off, clocks that were put back, a leap of nine days, and a wiped gateway. Each arrived once, and each label was taken back.
- Blocks with the reader two days fast or slow, or the sender two hours slow. Nothing from after the block was lost or folded.

Two foreign networks in reach at once were not tried. By reading, only the one at the lower address is offered.

## Proofs and changed tests

The proofs about alerts, blocks and a browser on a full disk stand. Those about clocks hold only while nobody else can be asked: 0.4.0 told a slow sender from an outage by asking them. docs/limits.md now says so. The page says only "Overdue" there, and a script's early `missing` has `overdue` beside it.

The changed tests are as strict as the old ones, with three exceptions that the design asks for. That slow sender's gap is reported early. The lab's checker takes "overdue" for a report on time. The lab no longer plays a device that is set ahead between two gateways, which a client test does instead.

One test changed here. It pressed **Call the desk** twice and found one call. That button now goes after the first press, so it asserts that, and still finds one call after a reload.

A second model read that change, those to the tests of full disks, suspended tabs and revoking, the saved fault trials, and the test of a backup that has gone further. It found none eased, but for the offline start on a full disk, which a proof replaces.
Five trials that lost their own tests now play, with the same timelines, among those that must pass.
