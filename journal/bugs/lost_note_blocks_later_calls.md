# One lost note kept all later calls from a radio desk

**Found by** a tester, which is a model.

**How it showed.** A desk's gateway lost power just as a call was moved to it by radio. After its return, no call went there in the 9 minutes watched.

**Cause.** The note ended at the gateway's heir, which keeps none. Its sender still counted it as under way, allowed one at a time, and would have repeated it after 10 hours at 1% duty. An heir's word that the gateway had gone also held for 10 minutes, whenever that came back.

**Fix.** What was under way goes again when a gateway comes back into reach. An heir that has said that a gateway has gone also says when it is back.

**Tests.** `calls_move_to_a_radio_desk_soon_after_its_return` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.

**Cost, and what is left.** A note that did outlast a lost route crosses twice. An heir that restarts forgets whom it told, and its word then holds for the 10 minutes.
