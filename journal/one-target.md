# One function chooses a bundle's target

**The problem.** Routing rewrote a bundle's target in five steps, and a later one could undo an earlier. Three fault trials lost a text in that way, and in one a relay [bred 65,645 copies](bugs/hung_neighbour_strands_evacuees_mail.md). Two more lost an emergency.

| trial | cause |
| --- | --- |
| 914345 | Its reader's county was gone, and each neighbour thought that the other had a way there. It had to rest for 120 s before it turned to an heir, and a repair started that rest again every 103 s |
| 820093 | Her county was gone [with its only heir](bugs/county_gone_with_all_heirs.md). Her mail and her shelter's notes stopped in the neighbour, at no agreed node |

**The design.** `transit/targets.rs` has one ordered list of wishes, and one rule for a wish that can't take the bundle. It changes nothing itself. Spares are made afterwards, and only from an `Original`, which no spare gives.

A spare that goes by way of another county has no mark on the wire, as it may become the only copy. So only the node that made it knows it for a spare, until it restarts. We took that for enough, and were wrong. In seed 310002064 a cut splits a county, and its spares for the other part come back as first copies and make more: over 11,000 in 40 s of play, and 19,000 with 0.6.0. So a node now also remembers where it has sent a message round, and does so again only after half the message's age.

**Options for 914345.**

| option | result |
| --- | --- |
| A rest of 60 s | The trial passes, which confirms the cause. Any quicker duplicate would bring it back |
| The candidate follows from the age alone, with no memory | Not built. A journey that takes longer than a turn would never rest, and would use the air without end |
| A rest ends when the age doubles, and later at multiples of 120 s or 30 min. It is remembered by message and target | Built. A duplicate has the same age and the same name, so it puts nothing off |

**Options for 820093.**

| option | result |
| --- | --- |
| Each node reads the notes that wait there | Not built. It fails if mail and notes stop at different nodes |
| Her proof goes to every county that has a treaty | Not built. It costs 102 B for each evacuee and county in every ordinary cut of a border, and tells all of them where she is |
| A dead heir's own heir stands in | Built. The nodes of a county already agree on that, and it changes nothing while a listed heir has a route |

**A county that goes with its only neighbour.** That rule has nobody to name then. We wrote this story to break it, and the text was never shown, wherever its reader was. So mail that has had no way for ten minutes now sends a spare to each claimant whom its node knows, and to one node of each other county that links should reach. That node passes it to her shelter if gossip has named one. It repeats at three times its age, and then every four hours. In `lost_counties.rs` each of six such texts has its receipt within two hours.

We chose to move the mail and not her proof, as that tells nobody where she is. It costs a copy by IP for each county during any long cut of a border. It doesn't find her if her host's county is joined to the mail's only by radio, or if no gossip comes from her shelter.
