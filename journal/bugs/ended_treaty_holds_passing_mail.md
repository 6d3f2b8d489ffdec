# A county between kept mail for a county whose treaty it had ended

**Found by** a tester, which is a model, on real processes.

**How it showed.** Another way was open. An emergency took 303 s, by repair, and a text had not come after 7 minutes.

**Cause.** The sender's county still had the old border on its chart. The county between had no row for the target, so the mail had no route there and waited.

**Fix.** `Router::way_back` hands such a bundle back to the neighbour that brought it, with this county as a dead end, as happens when the far link is only cut. After a restart that neighbour is forgotten, and any other that is no dead end gets it.

**Tests.** `borders.rs` in `harbor-node`, and the script.

**Cost.** Each message makes that detour until its county takes the newer plan.

**What is left.** A bundle whose every neighbour is a dead end waits there, and its origin's repair replaces it.
