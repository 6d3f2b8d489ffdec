# A file that was handed back began again after each drop of the link

**Found by** a tester, which is a model, in fixes that had not been released.

**How it showed.** After eight spells of 20 s, a link had carried 7.9 MB of a video of 2 MB, and the wiped gateway had none of it.

**Cause.** At each meeting the mirror sent all pieces again, as it didn't know which the ward had.

**Fix.** The ward answers a file's label with how many pieces it has, as the mirror does in the other direction.

**Tests.** `a_file_that_is_handed_back_goes_on_from_where_its_link_dropped`, and the script of this name.
