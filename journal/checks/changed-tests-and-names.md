# The tests changed since 0.4.0, and a call that lost its name

A model that wrote none of the changes read the diff of every test, saved trial, checker, rig and sample from 65edf1cf to 20e22132. It then tried enrolment, plans, the watch, repair and the radio's upgrade on real processes.

## Rulings

| change | commits | ruling |
| --- | --- | --- |
| The flood in `liar` allows our texts 3,600 s. It was raised from 1,800 s after a failure, before it first landed | 39688412 | **Eased.** 7cecfb5b keeps the first limit and workload as a test that is expected to fail |
| The first load's 1.5 MB leaves out the QR decoder | 0a04ecbd | Counts less, and is accepted. The test is of what an emergency needs, and the page now fetches the decoder 10 s after the engine. No test makes a call while that file is withheld |
| Busy RNodes | abe19289 | Stricter: each of 32 seeds within 1,200 s, and not their mean |
| Walk-up tests of the desktop, the phones and two scripts | d7d6131f | As strict for the new rule. Each side is still refused until it has agreed. The test of crossing agreements went with the message. Nothing now tests an agreement from 0.4.0 that is still on its way |
| `checks/town.py` walks by open folders | f529cf26 | As strict. It reads the same files, and now also those of a folder that is being renamed |
| `checks/story.py` observes the plan before a wait | f529cf26 | Stricter |
| The excuse for a forgotten refusal | 0319db66 | Stricter |
| The checker excuses a replaced check-in | 6874e7bd | As strict for every other message, as `ReplacedWithoutCause` needs a later check-in. For check-ins it is looser than the client: the later one need only have been written, and not saved. After a restore, any replaceable check-in excuses any hidden gap, though the fault verdict still wants each text shown |
| The checker's groups | 6874e7bd | New rules only. The verdict is stricter, as it now matches a showing by sender and recipient too |
| Alerts and plans are owed only within their county | e39f980b | The same with one county. Trials with `borders` leave out the calls of those who cross one |
| Unnoticed wipes, cheap texts, the padded train, replayed requests, remnants of version 1 | 004db8c3, cda39e81, 3a6447c3, 5bdb2fc4, 4cba5a61 | All stricter |
| A run on three machines expects 3, 2 and 1 nodes | 44d3a408 | As strict. The first machine now gathers the others' records |
| Cards of 80 letters, node ids, names on the page, the record of any bytes | | As strict. The last now gives half of its tagged draws to the long record |
| Samples of database 7 and remnants 2 | | Neither version is released. No released sample and no saved trial changed |

In the flood, our slowest text takes 2,690 to 3,130 s over six seeds, with two or five texts a round. Giving texts that are deferred by over 1,800 s only the duty of undue bulk made that 2,200 to 3,200 s, so it was dropped.

## Found

**A call lost its caller's name.** With seven desks, the three nearest unstaffed and her phone dead, the fourth showed "Unknown". 0.4.0 showed the name.
Since c493ca2f such a region's calls carry the name unless they set out by radio. Those that do still lack it, which is a known issue. Naming them too would cost about 10 bytes each.
Two tests in `naming.rs` now make their calls by radio, so that they still test a missing name. The author of that fix changed them, and [a second reader](#seven-later-commits) has checked that.

**An origin that is off for 45 s misses the news of a wiped home.** Of three texts, one came as a probe, and the others had not come after ten minutes. In the simulator they come after two hours.
A start dates every kept copy from itself, so an earlier loss doesn't count against it. Other texts then wait for the probe's answer, which only the sender's app can report. It is a known issue.
Exempting copies from before a start from that wait should cure it, at the price of a probe for each after every restart. That was not tried.

## Held

| tried | result |
| --- | --- |
| Seven desks, with a name enrolled under 0.4.0, a withdrawn name, and calls without one | No wrong name. A near desk that returns supplies a missing one |
| A dead radio neighbour, 2 to 8 desks and most unstaffed, in 1,103 random simulated regions | Every call was shown. The median, p99 and worst were 1, 75 and 121 s, against 1, 73 and 102 s for 0.4.0 |
| Six of the slow ones on real processes | Shown after 44 to 62 s |
| A radio-only home wiped twice in 45 s, or while its relay is off | All three texts, in order |
| An upgrade from 0.4.0 after 60 s of a 30 kB file's air: both nodes killed, or either one first | The same bytes, after 100 to 107 s of air in all, so none began again |
| The watch through a frozen node, its return, and the revocation of the gateway that it was given | Right on the page and with `--once` |
| Publishing, reloading and killing nodes, and four scripts of `checks/bugs` on retuning and restarts | Each node ended with the newest plan |

## Seven later commits

Another model, which wrote none of these, read each diff beside the code that it tests.

| commit | change | ruling |
| --- | --- | --- |
| 1f8ab789, 46aa2a32 | Two tests of wiped homes that are expected to fail | Only added. Each names the panic that it expects, so a lost text or a slow control still fails it. The first stops at its first late case, so its wipes at hours 5 and 7 are not played until it is fixed |
| d34e6b69 | Seeds with borders, and a storm over three counties | Only added |
| efdefef8 | Satellites and a front in the generator | Only added. `coast` draws the same numbers in the same order, and counties are dealt as before where there is no hub |
| 4aa020c0 | Ben writes before the full phone agrees | As strict. Only the setup's order changed, and the fault, the waits and the verdict did not |
| c493ca2f | Two tests of names make their calls by radio | As strict. Only such a call now lacks its name, and the first still pins that at 34 B. Unchanged, the second would have passed without testing anything |
| 23e699d3 | The liar's roll has a tag under its own county's key | Stricter, with the same assertions |
| 23e699d3 | The test of a wiped keeper lost "proof" from its name | **Eased, though no line of its body changed.** A pass now does the work, so nothing tested that a wiped keeper gets a signature again. It now also plays a county that has revoked a node |
