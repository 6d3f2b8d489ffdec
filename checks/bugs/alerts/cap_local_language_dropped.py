"""An office's tool writes the block in the local language as <info xmlns="">, and the English one rightly.
Right: both are issued. (Control: both blocks are in the namespace.)"""

from office import NORTH, cap, current_here, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores(), start_shores(60)
local = info("Crecida del río. Suba al colegio", NORTH).replace("en-US", "es")
if not CONTROL:
    local = local.replace("<info>", '<info xmlns="">')
done = cap("one", -1, "Alert", [], local, info("The river is rising. Go up to the school", NORTH))
sirens("nia")
languages = [it["language"] for alert in current_here("nia") for it in alert["wordings"]]
finish(
    "es" in languages,
    "both languages are issued",
    f"exit code {done.returncode} with {done.stderr!r}, and Nia has {languages}",
)
