# One cut upload into a cleared folder stops a prepared phone from opening

Found by the tester `handset`, a model.

**How it showed.** The county empties its folder and uploads the same version, which stops just after the worker's copy is made. A phone that looks then can't open with no internet.

**Cause.** As for [two empty files](same_site_empties_both_workers.md): the site has no whole worker to move to.

**Fix.** None, and **it is open**. A new name at each run of `harbor site` would spare a site that is made again, but not a folder that is uploaded again. It has not been tried.

**Test.** The script of this name, which is expected to fail.
