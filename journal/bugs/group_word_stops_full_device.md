# A word owed to a group kept a full device from calling

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** With half of its reserve gone, an app that owed a member a probe lost every link, and no emergency left or came.

**Cause.** The probe was queued in each commit that attached. That made the commit a text's, which may not borrow, and a failed commit ends the link.

**Fix.** While there is room only for emergencies, the client holds back all that it owes its groups, and the answer to a pull becomes a later probe.

**Not chosen.** Letting those words borrow. Members could then use up the reserve.

**Cost.** Lists agree later on a full device.

**Tests.** `a_word_that_is_owed_to_a_group_waits_for_room_and_stops_no_emergency`, in the desktop's `full_device.rs`.
