# A photo on its way up refused an emergency

Found by the tester `core`, a model.

**How it showed.** While a resident's 8 MB photo was still going up, a neighbour's filled their 16 MiB gateway to 47%. Her first emergency was refused for quota.

**Cause.** Admission added all that the app had leave for to the size of each new request, whatever the classes.

**Fix.** An emergency is judged alone. It is refused only if the store is past 82% and has no room for its claim. Below that, room can only be short while compaction catches up, and the emergency waits for it.

**Test.** `room::a_photo_that_is_going_up_takes_no_room_from_an_emergency` in `harbor-node`, and the script of this name.

**Cost.** None. A photo that then finds its room gone waits, as it could before.
