# One cut upload into a cleared folder stops a prepared phone from opening

Found by the tester `handset`, a model.

**How it showed.** The county empties its folder and uploads the same version, which stops just after the worker's copy is made. A phone that looks then can't open with no internet.

**Cause.** As for [two empty files](same_site_empties_both_workers.md): the site has no whole worker to move to.

**Fix.** The site has a spare copy, `copy-of-service-HASH.js`, to which the page moves if the worker that it runs is cut and `service.js` can't stand in. By name and by time of writing, the copy that phones run is the middle one of the three.
So an upload in either order, forwards or backwards, has finished one of the others before it begins that.

**Not chosen.** A new name at each run of `harbor site`. It would spare a site that is made again, but not a folder that is uploaded again.

**Cost.** One more file on the site, which a phone fetches only during such an upload.

**Test.** The script of this name.

**Left.** [A site with no whole copy](same_site_empties_both_workers.md#left).
