# A clock may label a message, and never decides its fate

## The problem

Eleven of 0.4.0's known issues were about time and blocks. In each, the client had to choose between two stories that give it the same inputs, and the choice was final: it threw a text away, stopped repeating one, or called a gap missing. Each fix had added a way to guess better: a second line of time that erred high, deliveries that were held back, and two kinds of question about the sender's clock. Three of those fixes made new bugs ([one](bugs/corrected_sender_loses_held_text.md) lost a text).

## What was chosen

The design is that of a model which read the code and wrote none of it. A guess only sets a label, which follows its evidence. What is final rests on time that the app has counted, or on the order of events on the device.

| change | what it gained alone |
| --- | --- |
| A block discards only what arrives during it, and knows that again by number and print | No clock can lose a text. Nor can a sender who uses a number again, which the old runs of numbers allowed. Held deliveries and the questions went |
| Guessed time is taken off a message's age | With two slow clocks put right and the gateway's disk wiped, the text now arrives. 0.4.0 had stopped repeating it |
| One `Expiry` for a message and for a gap | A phone with no gateway says "Overdue" at once, at both ends. The disputes about gaps went |
| A date is believed for outages of up to 72 hours, where it was 36 | A gap is missing on time after an outage of two days |

## Options that were ruled out

None of these was built. They were ruled out by working through the existing scripts.

- **Report only what is counted.** A phone and its gateway that were off for four days would say "Saved" for three more. `fast_clock_corrected` rightly wants that text reported. So there is a middle state, which is reported and still sent.
- **Keep guessed time out of the steady time.** That is simpler, but calls and alerts want a closed app's days to count, and lose nothing by it.
- **Keep a sum of each clock's unproven advance.** A label could then never be taken back when the clock is put right. Each expiry holds what every clock should read at its end.
- **Remember several gateways' uptimes.** A phone that moves between two would count more time. But an uptime proves a span, and not which part of it came after a message was written.
- **Stop repeating what both clocks call expired.** That saves air, and is the loss in the second row above.

## Wrong guesses

The first version labelled only saved messages. Fault seeds 61000338 and 61001265 then showed a draft whose app was restarted with no gateway, and that was never called late. A draft is now overdue by the device's clock too, and still gets its whole lifetime.

Trial 57010783, in which a gap stays pending too long, was taken for a matter of clocks. All of its clocks are true. Its conversation has one message, so its line is no gap: it stands for mail that a restored app could not open.

A device's clock stayed borne out after a leap if the gateways' clocks had leapt as far. In trial 93400127 a device was set a year ahead between a gateway that was 54 years slow and one that was right, and a text was reported expired after two minutes.
After a leap that no uptime proves, the gateway must now read what the device does. The price is that a true clock at a gateway that stays slow calls a text only overdue after both were off, and dates nothing until a gateway agrees with it.

## Two slow clocks that disagree

Fault seed 98100047 reported a text expired 12 s into its minute. Its sender's device was 180 s slow and its gateway 400 s, and both were then put right, which looked like 180 s of sleep. The app had already found its own clock behind, so it knew that neither could be relied on. It now stores that with the lifetime, and such a text is only labelled overdue.

Two other rules were weighed and not built. To presume only where the clocks agreed at the send needs no stored bit, but withholds the report from every right device at a gateway that has lost its time. To guess no time at all after such a pair also holds back the steady time of a fast device that was really closed for days.

## Two clocks that go back together

In fault seed 101000941 a device and its gateway were both set back 54 years, and so bore each other out. The device was put right while it had no gateway, and its next gateway was right too. That looked like 54 years of sleep, and a text was reported expired after 46 minutes. The plan's date would have bounded that leap, but not one of a few days, and the lab's plans have none.

The app had seen both clocks agree on a later time before. It now stores the latest such time, carries it forward by what it counts, and guesses no more than the time since. The price falls on a device and a gateway that were fast together and were put right. Until the guesses that it has withheld add up to that lead, the app calls a text overdue where it would have reported it expired.

## What it costs

A text from a block that 0.4.0 threw away is now on the device, folded. A sender whose clock is slow has a first text after an unblock folded, where 0.4.0 showed it after a round trip. An app that counts little time may repeat an unconfirmed text for weeks.

## Calls

Calls first kept rules of their own. Guessed time could use up half of a call's life, and all of it after 14 days, as gateways have by then forgotten a close. Trial 61000522 lost a call that way, and an awaited reply was missing for good.
Both now have the same `Expiry` as a text. So does a call that a desk has shown and nobody has taken, which had the same limit.

The price is a phone that comes out of a drawer and sends a call that was closed weeks ago. Dispatchers' apps never forget a call, so that sounds no alarm while one that knew it is attached. Otherwise a person sees it, with its true age, until such an app is back.
The test of that found that an app which had stopped listing an old call never told its gateway of the close again.

Guessed time is taken off a call's age only if the call has a date. For one without, the age is all that tells a desk that it is old. Before, a leap gave each call an age of 36 hours, so nodes dropped it while its app still awaited it.
