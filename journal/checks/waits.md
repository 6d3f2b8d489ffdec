# Checks of waits, split counties and travellers

The fault simulator excused any delay under a day, and its counties were always whole. A model added the kinds `waits`, `splits` and `travellers`, which [the page on testing](../../docs/internals/testing.md) describes.

`waits` plays a trial a second time with a tap of its own. It asks no node anything: the timeline says what was sound, the disks who held what, and the links' bytes what was idle. Sealed bytes don't show which are news, so their share is checked by its effect on mail.

| kinds | seeds | result |
| --- | --- | --- |
| `pockets,crowds,waits` | From 300000, cut short before 200 | 300007 showed [mail that queued for an heir](../bugs/mail_queues_for_heir.md) |
| `slow-links,waits` | 100 from 303000 | 303034 showed [a missed shortcut](../bugs/shortcut_missed_as_link_comes_up.md). 303019 was the check's fault. In 303038 a file was crossing the better link all along, and took 314 s where the check allowed 312. It now passes, though no fix was aimed at it |
| `splits` | From 301000, cut short before 400 | Four failures led to [two](../bugs/spare_round_not_repeated.md) [fixes](../bugs/split_county_by_air.md). In 301114, 301137, 301186 and 301254 a message was still never shown |
| `pockets,travellers` | From 302000, cut short before 400 | None failed |

Those four have since been [traced and fixed](../bugs/split_county_strands_mail.md).

The check was wrong twice. A sync that has begun outlasts the end of a slow disk, and an idle link may be too slow for a file. Neither check was run on 0.5.0.
