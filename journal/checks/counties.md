# Counties, tried on real processes

A model that wrote none of this code ran two and three counties of two nodes each, with the operators' and residents' commands. Each case ran once or twice. It opened no page in a browser.

## What it found

| case | what happened | now |
| --- | --- | --- |
| A group is made before any treaty, and later gains a member abroad | The list's homes named no county, so he took them for nodes of his own. His copies and receipts for the older members never arrived | His app reads them as homes in their sender's county. Having the sender name the county would fail while her app lacks the new plan |
| The host ends the treaty while an evacuee is attached | She stayed attached and could send, but got no mail | The gateway turns her away when it takes up the plan, and her app offers a visit |
| A dispatcher is attached at a host | `calls` gave no sign that calls which wait at home don't follow her | It says so, and exits with 6 |
| The county that is our refuge ends the treaty | Our next `treaty` dropped the refuge with no word, and `--renew` does not bring it back | It warns |
| Both operators offer the same link at once | The plans agree after two more exchanges, with two links between those nodes. Mail passes | The reference says so |
| A neighbour's file is too large for our radios | In the simulator, 4 MB held one hop for 52 hours. A file of 3 kB from our own resident waited 50 hours behind it, and a later one was refused. A text passed | [Open](../../README.md#known-issues) |

## What held

- Ending and renewing a treaty with mail in flight, by link and by radio, and in a county that lies between.
- Killing and wiping each end of a border, and a whole county.
- Files in both directions until a store refused them. All that were admitted arrived.
- A refuge while the home county was gone, and after it came back.
- A restore at a host, a restore from before the treaty, and two devices in two counties.
- A call that was waiting before its caller reached a host. It stays with her own county's desks, and reached a dispatcher who had fled to the refuge.
- Groups, check-ins and passed-on cards among three counties, also where two of them signed only later.
- `replace-key` on both sides, a node that the neighbour's plan lacks, a revoked refuge, and lifetimes of 1 and 30 days.
- Nodes and apps of 0.4.0 with mail waiting, which were upgraded and then signed a treaty.

A shared channel's `burst` was changed under mail, but not its frequency.

## Rulings

None of the known bugs of counties is a loss. In each, mail waits, or its sender is told that it has expired. Two fall short of other aims.
A file that can't arrive should be refused at once, as it is within one county. And while it crosses, a neighbour has more than a fair share of what that hop carries for files.

The changed tests of cards and of custody records are as strict as before. The limit for our own texts in a neighbour's flood had been doubled after it failed, and the first limit is now a test that is expected to fail.
