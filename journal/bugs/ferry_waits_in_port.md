# A ferry that waited in port sailed without its mail, trip after trip

Found by the tester `ferries`, a model.

**How it showed.** A ferry lay at the quay for longer than its period on each trip. A text boarded, was taken off for the heir, and never crossed.

**Cause.** A link's grace grew only with the absences of the ferry's other links. A wait in port makes only the far link's own absence long.

**Fix.** `node/routing/src/calls.rs` also remembers a call that lasted over a period, while none of the node's other links came up. The others get twice that too. A short call ends the allowance.

**Test.** `a_ferry_that_lies_long_in_port_keeps_its_route_until_a_call_is_short_again` in `harbor-routing`, and the script.

**What was passed over.** Counting the grace from the ferry's leaving would keep mail from the heir for as long as a ferry is laid up.

**Cost.** Mail goes to an heir that much later. A wait is known only once it has ended, so after the first long one the ferry may still sail empty, and the mail takes the next trip.
