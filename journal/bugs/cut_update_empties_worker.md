# Two cut uploads of a new version stopped a prepared phone from opening

Found by the tester `handset`, a model.

**How it showed.** A tool deleted the old files first and stopped, and its retry was cut at `service.js`. A phone that looked after each could not open with no internet.

**Cause.** The page took its copy's 404 for a cut file, and moved to `service.js`, which every version writes over.

**Fix.** It moves only if its copy is there and not whole. A 404 does a registered worker no harm.

**Test.** The script of this name.
