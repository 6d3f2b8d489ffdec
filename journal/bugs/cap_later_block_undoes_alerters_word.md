# Issuing a later block undoes an alerter's own words

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A file warned the north at once and the south later. The alerter changed the north's alert by hand. Issuing the file again for the south put the file's words back in the north.

**Cause.** Each issue signs all of the file's parts that are in effect, and replaces every alert that carries the file.

**What is left to try.** Leave a version that was made by hand as it is, wherever no newly effective block applies. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
