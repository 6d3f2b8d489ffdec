# An upload that left the service worker empty stopped prepared phones from opening

Found by the tester `pocket`, a model.

**How it showed.** A phone opened the app once while the site's `service.js` was empty. With no internet it then showed the browser's error page.

**Cause.** Every file was checked by hash but the one that holds the hashes. A browser fetches that by itself, and an empty script is a valid worker that serves nothing.

**Fix.** Phones run a copy whose name has its hash, and register it only once they have read it whole. A new version has a new name, and `harbor site` removes the old one, so no upload of a later version touches what a phone runs. If the same version is uploaded again and its copy is cut, the page registers `service.js` in its place. `harbor site` replaces each file in one step.

**Test.** The script, which cuts each of the two files, and then all scripts of a new version.

**Cost.** Two small requests at each start with internet, in place of one.

**Left.** [Both files can be empty at once](same_site_empties_both_workers.md).
