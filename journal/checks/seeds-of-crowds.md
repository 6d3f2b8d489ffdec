# 2,500 fault seeds with pockets and crowds

`harbor faults --with clocks,restores,callers,disks,takers,pockets,crowds` played 2,500 fresh seeds at 47e1a039. **2,493 passed,** with 163,245 messages.
A model traced five of the seven failures here. The other two are [96000632 and 96000738](seeds.md).

| seed | what failed | is it older than the work on speed? | now |
| --- | --- | --- | --- |
| 96001570 | A text was never shown | Yes. The seed passed before, but its cause's story fails there and under 0.4.0 | Fixed |
| 96002081 | A text stood above its parent | Yes, but 0.4.0 shows its cause's story in order | Fixed |
| 96001773 | A text was called overdue 0.5 s early | Yes | Fixed |
| 96002044, 96002086 | No disk held a bundle as its custodian | No | The audit was wrong, and both pass |

The open one has a line in [the known issues](../../README.md#known-issues), and a test that is expected to fail. The tests of all three causes are short stories that were written from the causes, so they need no luck.

## A full home sends no text on by radio

In 96001570 the recipient's home had 32 KiB, of which 65% held copies that it kept for repair. A text of 3.4 KB would have taken it past the 75% that texts may use. The recipient was attached one radio hop away, and the text waited at the node before the home.

A full store has a reserve for texts that wait for the radio. But `Context::may_wait_for_air` asks for the way to the bundle's target, and a home is itself that target. So a relay takes such a text, and a home refuses it.
The rule for bulk already looks at where the resident is. With a home of 2 MiB that is full, a text of 20 B is refused too.

Giving texts the rule for bulk made both the story and the whole seed pass. That is the fix.

## An unsaid parent, and a gap from an earlier life

By radio, an app's first text after a restart doesn't state its parent's mark, if that parent has been confirmed. Suppose that the app was restored earlier, and that the reader still awaits a message of its earlier life with a higher number.
`Log::spot_for` takes that gap for one that may lead back to the new text, and puts the text above it. It then stands above the restored life's older texts, under a divider of its own. Nothing is lost or doubled.

The saved trial 93400179 has the same cause. A rule that puts such a text below the last message that may be its parent, unless that seems younger, made both and the story pass. That is the fix.

## A restart that loses under a second

In 96001773 an app with no gateway restarted 0.526 s after its last write, and so lost that much of its steady time. A text that it then wrote was due that much too early by the gateway's clock.
An attachment renewed the expiry of unsaved texts only if a second or more was missed. The app attached to another gateway, which never saved the text, and that gateway's clock called it overdue 0.526 s before it expired.

The error is under a second, and changes only a label. The story passes if the restart loses no time, or two seconds. The first attachment after any restart or sleep now renews those expiries, whatever time was missed. A call has no expiry until a node has saved it, so it had no such error.

## Releases by foreseen receipts

In 96002044 a restored sender sealed a message again that had been shown already, and left. Its gateway released the new envelope on a receipt that the sender had foreseen. That is the case which [the audit has since learned](rounds-and-holders.md#fault-seeds).
Seed 96002086 has the same steps. Both pass at cc6cae67, whole and shrunk.
