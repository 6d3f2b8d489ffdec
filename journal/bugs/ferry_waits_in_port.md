# A ferry that waited in port sailed without its mail, trip after trip

Found by the tester `ferries`, a model.

**How it showed.** A ferry lay at the quay for longer than its period on each trip. A text boarded, was taken off for the heir, and never crossed.

**Cause.** A link's grace grew only with the absences of the ferry's other links. A wait in port makes only the far link's own absence long.

**Fix.** `node/routing/src/calls.rs` also remembers a call that lasted over a period, while none of the node's other links came up. The others get twice that too. A short call ends the allowance.

**Test.** `a_ferry_that_lies_long_in_port_keeps_its_route_until_a_call_is_short_again` in `harbor-routing`, and the script.

**What was passed over.** Counting the grace from the ferry's leaving would keep mail from the heir for as long as a ferry is laid up.

**Cost.** Mail goes to an heir that much later. A wait is known only once it has ended, so after the first long one the ferry may still sail empty, and the mail takes the next trip.

**Why that first trip stays open.** Take a ferry that has lain in port past its grace for the first time. It may sail in a minute, or be laid up for the winter, and until it leaves all nodes see the same.
If they keep its route, mail that the radio or a stick could carry waits on a laid-up ferry until it expires. If they give it up, it may sail empty. Any longer grace only moves that moment.
Only a second copy serves both: one on board, and one that goes the other way. That needs a new state of custody, to save one trip once. `known_issue_a_ferry_that_lies_long_in_port_for_the_first_time_keeps_its_route` in `harbor-routing` shows it.
