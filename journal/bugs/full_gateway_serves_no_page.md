# A gateway whose seats for apps were all taken served no pages

**Found** as a lead by a tester, a model, and then shown with the script.

**How it showed.** With every seat held by an app, a request for the page was dropped unanswered. So were the questions of `harbor watch`.

**Cause.** A connection needed an app's seat before anybody looked at what it wanted.

**Fix.** One that finds no seat waits in a porch of 128 until it has said so. Only apps are turned away. The page that is served can then go on to another gateway.

**Test.** The script of this name.
