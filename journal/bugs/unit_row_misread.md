# The import still misread units that had other words beside them

**Found by** a tester, which is a model, while trying to break an earlier fix.

**How it showed.** `ft above ground` in a row of units, and `Height (in) above ground`, gave metres. `x1000` was skipped. Each gave a warning.

**Cause.** [The earlier fix](units_misread.md) wanted every word of a unit to be known, and `in` to be the last.

**Fix.** A cell that names any unit of length or a scale counts, and `in` may stand before "above".

**Tests.** The script.

**Cost.** None.
