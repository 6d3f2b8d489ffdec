# The watch was red between a border's windows

**Found by** a tester, which is a model, on real processes.

**How it showed.** A border link had a window of 20 s in ten minutes. For the rest of the time the watch said "1 border down", so a real failure of it would not have shown.

**Cause.** A border's state had no word for a link that is closed as planned, although the router has.

**Fix.** Such a border is "between windows" until its link misses one.

**Tests.** The script of this name, and `a_border_with_windows_is_down_only_once_it_has_missed_one` in `harbor-node`.

**Cost.** An older `watch` can't read the answer of a gateway that has such a border.
