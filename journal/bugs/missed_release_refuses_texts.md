# A gateway that missed a release refused its sender's texts

Found by the tester `tally`, a model. Release 0.3.0 did not have it: it came with the fix for [a short stay elsewhere](passing_gateway_drops_repair.md).

**How it showed.** Ana's gateway of 16 MiB saved her video, passed it on, and was off for two minutes. She saw "Delivered" at the next gateway. Back at home her texts were refused for want of room, and the video was sent to Ben again and again.

**Cause.** Her release was passed back once, while nothing reached the origin, and her app forgot it after a minute. The origin went on counting its copy against her share. The receipts that its repairs earned released nothing, as the message was settled.

**Fix.** At each move the app writes down which envelopes the node that it leaves may hold: those that are unsettled, and those whose release that node may not have heard. It marks each when it is released, and says those releases when it next attaches there (`client/releases.rs`). So a copy still goes only on its sender's word. A restored app says only what its backup knew to be settled.

**Rejected.** Letting a copy give way once its sender has attached and not asked for it. A restored sender doesn't ask either, and hers [may be the only copy](restored_sender_forgets.md).

**Tests.** `releases::a_node_that_was_left_hears_on_our_return_of_what_was_settled_and_of_nothing_else` in `harbor-client`, and the script of this name.

**Cost.** A move writes a small record for each such envelope, and the app keeps the latest 1,024. Their kind is new, and earlier records open as before. A gateway to which she doesn't return, or returns with an older backup, still keeps its copy until that expires.
