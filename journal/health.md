# Health over the radios

An operator could ask one node at a time, and only where IP reached. The limit was 0.5% of the radios' time, behind texts. At 3 kbit/s that
is under 2 bytes a second, and 750 reports of 18 bytes are 13 KB. So with the fiber cut no design keeps every node fresh at every
gateway. The choice is whose news goes first.

| option | why not, or why |
| --- | --- |
| Reports as bundles to one collector | No node is a master, and the operator may stand at any gateway. Custody would also repair stale reports |
| Ask only while someone watches | Free when nobody does, but the answer takes hours when it is needed, and a dead node's last words are gone |
| One shared budget for each channel | A gateway with 750 reports to pass on would crowd out a radio node's own |
| **A fixed slice for each member's own report, and a shared budget for passing on** | The first is bounded with no coordination. The second goes to whoever has something to say |

Only the last was built. It wraps the carriers, so the node and the router know nothing of it.

## What the measurements changed

All are from `harbor-sim`'s `health` example, on 250 nodes with the fiber cut.

- With 0.25% for passing on, the worst modem on `shore` heard 0.51% of its time spent on health, though the two parts add up to 0.4%. At
  0.2% it heard 0.44%, and the median report's age rose from 7,576 s to 11,418 s. The excess was not traced. Lost frames go uncounted, and
  hidden members don't hear each other.
- Calling any node overdue after three of its turns marked 121 of `shore`'s 250 as down, and 70 of `grid`'s, when none was. Age is evidence
  only for a node that a linked gateway would hear directly. With that rule 10 were overdue on each, as many as the relays that the cut strands.

The first draft let health pass texts after ten minutes, as a node whose backlog never clears is the one to hear from. That was dropped:
"behind texts" is simpler to trust. Such a node is heard through its island's other gateways, or shows as overdue.

## The page

A gateway's Wi-Fi is open and its pages are plain http, so a password in a link could be read off the air, and so could the page. `harbor watch`
fetches the reports under Noise and draws the page on the operator's machine. The price is that it takes a laptop, not a phone.

## What silence means

The page called every silent node overdue, so one dead relay crossed out its whole valley, and it drew links as planned. Three ways to learn which links are down were weighed.

| way | why, or why not |
| --- | --- |
| Infer it from who is heard by link | It misses a cut in a ring, which silences nobody |
| Ask the gateway's router | It knows only its own side of a cut |
| **A bit for each link in the report** | It covers both, and costs no air while all links are up |

A silent node is overdue only if a live one has a direct way to it. The rest are cut off. No report can tell a dead node from a cut in its only link, so the watch also asks the
other gateways, and otherwise names both causes. A dead radio node stayed "up" for three turns, which is at least 15 min. Probing it would cost air that a storm needs,
so only the words changed: "was up" after 3 min, and "late" after a turn and a half.

The watch first moved to the gateway that knew of the most nodes. In a trial that was one with only a radio, whose news was minutes old. It now counts those known by link.

A stolen node holds the secret that lets it answer a watcher, and could claim any number. It now has to prove its own key, which the newest plan must trust.

## Finding a dead radio node sooner

Three turns of five minutes made 15. On a small, fast channel a member's slice pays for far more turns than that floor allowed, so a node with no link may now speak every two minutes, and is overdue after seven.
Letting it use its whole slice took an idle valley's channel from 6.2 to 7.0 s an hour, against a test's limit of 7.2, so the quicker turns may use only half. A slow or crowded channel gains nothing: 25 members at 3 kbit/s have a turn each half hour.
