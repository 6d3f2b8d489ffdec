# An untaken call waited for duty that texts had used

Found by a tester, which is a model.

**How it showed.** With 1% duty between two desks, none of six calls had gone on after 180 s, though emergency texts crossed.

**Cause.** A move travelled with urgent receipts, which must leave most of the reserve. It also waited behind any other urgent note, as only one is under way.

**Fix.** Moves have a note of their own under way. After 25 s at a node it joins the emergencies, as does its acknowledgement, unless answers wait there or a new call would be late on that way.

**It is still open in part.** With no limit the script passed, but [moves then spent all the duty of emergencies](moves_use_up_emergencies_duty.md). Within their share, five of its six calls came in time, in one run.
A larger share was not tried: by the reserves in `access/duty.rs`, a tenth could leave a new emergency nothing. Shorter rows would help, as a move takes several times the bytes of a first copy.

**Tests.** `untaken_calls_move_on_although_texts_have_used_their_duty` in `lab/faults/tests/system/calls.rs`, whose six calls are shorter. The script is expected to fail.

**What failed.** Hastening moves among the other urgent notes brought four of the six calls, and hastening every urgent note brought one. With moves hastened in the answers' batches, whatever the queues, nodes in trial 51007570 sent on 112 copies of first calls, against 34 without.

**Cost.** A gateway of 0.5.0 can't read such a note, so no call moves to it by radio until it is upgraded.

**A later look.** The script has since passed in one run with no change to moves, as its six calls come close to the share. Going by the modem's spent duty instead would gain little: by the reserves, three tenths of what texts leave is 2.4 to 3.6 s, against the share's 2.25 s, and half could leave a new emergency under a second. That was reckoned, and not built.

The script now has twelve calls, whose moves need about twice the share. That showed that one note of many moves was larger than the whole share, so that none of them went. Such a note now has about two calls.
