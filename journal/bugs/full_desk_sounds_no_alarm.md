# A desk on a full device got no calls and sounded no alarm

Found by the tester `porch`, a model. 85cb530 still showed the call.

**How it showed.** Another program kept the dispatcher's disk full, and some 15 calls took her reserve down to a quarter. The next stayed with the node. Her page was silent, and `calls` hung or exited with 0.

**Cause.** The status didn't say that emergencies were being left with the node, and the alarm looked only at the gateway. The hang came of [a timer that ended each link](full_caller_loses_link_to_timer.md).

**Fix.** The status has `leaves_emergencies`. A desk's page counts that as no gateway, and its commands say so and exit with 6.

**Test.** The script of this name.

**Left.** Calls that come still stop at a quarter of the reserve, which keeps room for marks and replies. Nodes send them on to any other desk after 15 s.
