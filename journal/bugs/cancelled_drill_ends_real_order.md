# Cancelling a drill ended the real order of the same name

**Found by** a tester, which is a model. It took a copy of the file with only its status changed. [The readers' rule for incidents](../incidents-by-readers.md) caused it.

**Cause.** Endings by hand were matched by the name alone.

**Fix.** Rulings never compare a drill with a real alert.

**Test.** The script of this name.
