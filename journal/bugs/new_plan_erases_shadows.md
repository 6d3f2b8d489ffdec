# A new plan erased the copies that stood behind a relay

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway had handed texts to a radio relay, and then took a new plan. The relay was destroyed, and the texts waited for repair.

**Cause.** `Node::handle_graph` began all of `Transit` anew, as ports have new numbers. The relay's list of what it holds went too, so its next manifest would have had its neighbours drop their shadows.

**Fix.** `Transit::begin_anew` carries shadows and manifests over, and finds each hop again by the node at its end.

**Tests.** `shadows_outlast_a_new_plan` in `harbor-faults`, and the script.

**Cost.** None.
