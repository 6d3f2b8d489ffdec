# Emergencies waited for a ferry while links through a third county worked

**Found by** a tester, which is a model, on real processes.

**How it showed.** A border's Wi-Fi failed, and its ferry was 12 hours away.

**Cause.** An exit must lead nearer on the chart unless none that does is open, and a closed window counted as open.

**Fix.** `border/windows.rs` sends the bundle by a way with no window, and also keeps it for the window.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**What failed.** Simply preferring the way round fails if that is cut too, as the bundle may then be resting in another county when the ferry calls. In our first version each copy that came back went round again, and three messages became 61. Only a node's sole copy now goes round.

**Cost.** One more copy of mail that waits over a minute for a window, which may take the air unless it is a file.

**What is left.** The way round is tried once, as soon as one opens. Three older tests modelled a county that drops mail by a shut window, which it now goes round. Their links into that county have windows too, so that they still test the origin's repair.
