# A restored phone with a slow clock got no mail at a radio shelter

**Found by** the tester `core`, a model.

**How it showed.** A spare whose clock was a day behind was restored at a shelter that only radio reached. Its mail went on to the gateway that the lost phone had last visited.

**Cause.** The spare's note ranked below the lost phone's. An app could outbid only a signed note, and none comes by radio, so it was never told.

**Fix.** A restored app signs in a new era, which outranks the lost phone whatever the clocks say. Where the backup is eras behind, the keeper's correction reaches the shelter, which now tells the app. See [slow_second_device_steps_back](slow_second_device_steps_back.md).

**Tests.** `the_first_device_steps_back_whatever_the_clock_of_the_second_says` and `word_of_a_device_that_is_gone_is_outbid`, in `crates/resident/client/tests/client/devices.rs`.
