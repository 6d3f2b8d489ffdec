# One call under two names

## The problem

Three known issues had one cause: a desk could find the rest of a call only by its name, and the parts had different names. A restored caller had forgotten hers, a gateway of 0.4.0 had kept each word apart, and a desk of 0.3.0 knew a word by its tag.

## Options

None that lost was built, as each fails on a case and not on a figure.

| option | verdict |
| --- | --- |
| The caller's gateway keeps her open calls, and gives them back to a restored app | She may attach elsewhere, and write before they come. It does nothing for the upgrades |
| Gateways merge calls that share a ticket | That would put a name to a call that had none, and an old take to a new emergency. Two gateways could also merge in opposite directions |
| Gateways show such calls at the same desks, with no merge | The same for the name and the old take |
| Gateways bring such calls together, and an app that can read both decides (chosen) | It costs 5 B in each whole call between gateways, and nothing in the caller's own bundle |
| Every new call is sought at every desk | That filled the air in 0.4.0. So only a restored app asks for it, in the context of its tag, which takes no byte |

## Wrong guesses

- We had written that gateways can't tell that a word of 0.3.0 and its later id are one call. The old id is the start of the tag, which is in the clear, so they can suspect it. An app must still check, or a gateway could close a word by giving it the tag of a closed one.
- The ticket in the clear looked like enough of a sign. But a first call often has a key in its place, and a revocation changes both.

## What the seeded test found

Once `whole.rs` restored callers too, 13 of 150 seeds failed. No desk lacked a word. In each, the restored caller never got some of her own words back.

| cause | fix |
| --- | --- |
| A desk's answer to an enrolment, and a call that it gave back, had the same bytes as for her earlier device, so nodes took them for repeats. Without the answer she had no ticket to open her later calls with | Both end in two bytes of the enrolment's stamp, which a restore changes |
| A word reached a listed desk only after she had asked | A desk notes when each mailbox last asked, and gives back an older word that comes later |

One seed of 600 then lost a word for good, when its desk and that gateway were both restored. The gateway had no mirror for its calls: it chose one only when routes changed, and had done so a moment before it had a mirror for mail. It now looks again when that changes.

## Closed calls

At first a closed call was no kin, so a desk that was off never got words that another desk had closed meanwhile. Treating closed calls as open ones would send every caller's old calls after her new one.
So a gateway now offers them to its own apps, which takes no air, and an app takes one only if the two were open at the same time. One is sent on only to follow a dispatcher whose desk was a stop of it and never showed it.
The time of a close is by its dispatcher's clock. A fast one can bring a desk a call that it didn't need. A slow one can keep two calls apart, but only if the earlier is closed.

## What is left

An app whose folder was put back unnoticed doesn't ask all desks. Unless [quick links join the two](bugs/put_back_caller_split_call.md), its new call finds the old one only if it is tried at a desk that has been a stop of that, which is the rule from the same gateway.

## The cost

`calls` on `grid` with `sx1262`, seed 501, a tenth of the texts, to 900 s, one run each: `desks_each_call` is 1.023 before and after, `radio_call_p99_s` 2.6 in both, and the airtime 10,943 s against 10,954 s.

Trial 51007570, in which three callers each make two calls over a scarce channel, first took 16.4 hours where its test allows 16. A call then went to every gateway of a desk that showed its kin. It now goes only to those at which that desk has kept the kin, and the trial passes. It swings by hours with any change, so that says little.
