# A mirror whose disk filled forgot most of its copies

**Found by** a model that read the docs' limits.

**How it showed.** A video of 3 MB was lost when its gateway was wiped, though its bytes were still on the mirror's full disk.

**Cause.** The mirror gave up all copies at once, and remembered only 4 MiB of them, with 2 MiB for files.

**Fix.** It gives up no more than it can remember, which is now 16 MiB, until that has shrunk its files.

**Cost.** Up to 12 MiB more memory while a disk fails. Copies that have really left the disk to make room are still gone.

**Test.** `a_video_outlives_its_gateway_though_its_mirrors_disk_has_filled`.
