# Two colleagues who stop together hand a call only to each other

Found by the tester `shifts`, a model. **It is open,** and no fix has been tried.

**How it showed.** Two dispatchers pressed Ctrl-C half a second apart. Their untaken call had reached no staffed desk 100 s later.

**Cause.** By reading, each hands it to the other, whose app stores it as it stops.

**Test.** The script, which is expected to fail.
