# Every call for one staffed desk also rang at the next

Found by a model, in the histories of `calls` on seeds 8614 and 8616.

**How it showed.** A call was shown at about two desks, and the burst's slowest calls took up to 12.6 s. All the doubled calls were one desk's, and the first came at second 18, before any fault.

**Cause.** A resident of that gateway had the same 16-bit hint as the dispatcher, so her app was offered each call too, and declined it. The node took that for the dispatcher's answer, and sent a copy on at once. The copies, their answers and the two gateways' notes then filled the district's channel.
With 330 residents at a gateway, one desk in 200 has such a twin. The simulator draws the same keys whatever the scenario's seed, so its runs are not independent in this.

**Wrong guesses.** We suspected the seeds' maps, and two fixes that had landed since the last good runs. Counting the calls by the desks that showed them would have ruled those out in a minute.

**Fix.** The first only ignored the twin's answer. That mended the burst, and left 1.77 desks for each call: once the twin was away, a call that the dispatcher had taken still waited for her, and so counted as stranded. Now a call is owed only to the dispatcher whom the plan names, and seed 8614 gives 1.13.

**Test.** `wherever_a_desks_twin_is_a_call_goes_on_only_if_its_dispatcher_does_not_take_it`.
