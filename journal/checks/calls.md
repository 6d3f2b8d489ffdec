# A check of calls

I am a model, and wrote none of the code that I checked. I read it, played stories on whole nodes and apps in memory, and repeated them on real processes. I played no storm.

## What I found

The tests are in the engine's `tests/calls/stranded.rs`, but for the third, which is in the client's `calls.rs`.

| story | what went wrong | what became of it |
| --- | --- | --- |
| A desk takes a call, and its gateway and any mirror go down. The caller writes more | The next desk had "He has stopped breathing" and no address, until one of them was back | Fixed. That desk asks the caller, whose app sends the other words. Sending them unasked would cost air whenever gateways can bring them |
| A shown call finds nobody, and the only other desk is cut off | `harbor status` listed no stuck emergency, where 0.4.0 did. It looked only at bundles | Fixed. The table's calls count too |
| A call of two messages is taken under 0.4.0. After the upgrade its holder stays off, and a third goes to the next desk | That desk lacked the second, as an old gateway's records don't say which words belong together | Fixed once the caller's app runs. The rest is a known issue |
| A desk's app attaches for a moment every 5 to 14 s | Each departure earned it 15 s more, so the call stayed. Real processes did not show it in one try | Fixed |
| A caller restores a backup from before her call while its desk is off, and writes more | Her words are a new call at the next desk | A known issue |

## Clocks and lone gateways

Another model played these in memory, in `leaps.rs` and `stranded.rs`. Each fixed story's test failed before.

| story | what went wrong | what became of it |
| --- | --- | --- |
| A desk's clock and its gateway's leap a month | Its reply was reported expired, and forgotten | Fixed. Letters are dated in counted time. Moving their dates at each leap would make a full device write to attach |
| A caller's clocks leap a year | Her app forgot the call, and ignored the desk's answer | Fixed |
| They leap five days, and all gateways have lost her untaken call | Her app had stopped sending it | Fixed, for up to 14 days. After that no gateway would know that it was closed |
| They leap while she awaits an overtaken reply | It is called missing for good | A known issue. Counted time alone left a lost reply pending after 73 true hours, so the label must be one that can be undone |
| A gateway with no mirror is restored | A closed call was new at the next desk, and one made since the backup reached none | Fixed. The second folder keeps each call's record |

A restored caller's split call stays open, as gateways would have to be asked for calls by caller. So do the two from earlier releases, whose records lack what would tie the parts together. All three were [closed later](../calls-under-two-names.md).

## What held

- The first dispatcher back gets a call that found all desks dark, at any of six gateways that IP joins.
- Between real gateways with only a mock radio, an untaken call of two messages moved whole. With the first fix, a taken one was whole at the next desk 65 s after its gateway died and its caller wrote more.
- A call of 64 long messages and 64 long replies moves whole when its holder is revoked.
- Gateways of 0.4.0 that were killed with closed, taken and untaken calls kept each as it was. No node's folder or log had a call's or a reply's words.
- I could refute none of the three proofs about calls in `docs/limits.md`.

Words that another desk takes or closes while their holder is off are not unread for her. A person has opened them, so I left that.

## The changed tests

| test | ruling |
| --- | --- |
| `a_caller_who_gets_it_back_under_both_ids_has_it_once` | It had been deleted. It is back, and passes |
| `a_returning_dispatcher_hears_the_mark_of_one_who_was_listed_meanwhile` | Its story had been changed. The old one passes, and is back beside it |
| `desks_that_showed_one_call_under_different_releases_see_each_others_marks` | It passed in 0.4.0, and is a known issue now |
| The two in `standby.rs` in which a person now sits at the desk, and the caller's first repeat at 30 minutes where it was 2 | The design asks for both |
| The others in the calls tests of the client, the engine and the node | They are as strict, or stricter |

## Seeded shifts

`values.rs` in the engine's `calls` plays replies, cancellations, marks, restores, new lists, power cuts and dropped links on real engines and nodes, and checks after each step that desks with one value show one story.
Its first 1,400 seeds or so found five faults: a name that was asked for under an old key, a name that a later call had withdrawn, a closer who was left out once she had left, a revoked taker who stayed, and a close that was lost as its call moved.
The check of names was at first too strict. A caller who goes back to a backup that withholds her name gives it no more, as in seed 101102. So a word that no desk had named by then may have her name or none.

Seeds 200001 to 202000 passed, with faults and without, as did 300001 to 300400 after the later fixes for names and old calls. The test was not run on 0.5.0.
