# A file of the largest size that was named was refused

Found by the testers `clients` and `core`, both models.

**How it showed.** A file was refused as too large for the radio, with the largest size that would go. A file of just that size was refused too.

**Cause.** The node names the size of a packed body, and the app passed that on as a file's. The body also holds a mark and the file's name.

**Fix.** The app takes off the longest such head, and the byte that packing may add, so the size holds under any name.

**Test.** `a_file_of_the_largest_size_that_is_named_fits_under_any_name` in `harbor-engine`, and the script of this name.

**Cost.** The size named is up to 256 B less than would go.
