# The rolls of 4,000 evacuees held texts up at the border

**Found by** a tester, which is a model, on real processes.

**How it showed.** With no fault, texts over an idle link took minutes.

**Cause.** A shelter repeated its whole roll every minute, at about 13 times the pace at which a border takes notes. The border refused the excess, which piled up before the texts.

**Fix.** A shelter repeats its rolls for a county no faster than a border takes them. Several shelters may still exceed that. So the border has a second clock for repeats, and drops their excess by lot, which gives each visitor her turn. News still waits, and is never dropped.

**Tests.** `evacuees.rs` in `harbor-faults`, and the script. Without the fix, the test delivers 33 of 100 texts.

**Cost.** A roll of 4,000 is repeated every 16 minutes. A keeper that is wiped unseen, and has no heir, may take that long to hear of them again.
