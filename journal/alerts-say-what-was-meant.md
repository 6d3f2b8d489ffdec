# An alert says what its alerter meant, and no more than is known

Testers, which are models, found six ways in which a CAP file lost a part of its meaning in silence. Four older bugs had an alert state something that a wrong clock had made false.

## CAP: read, or reported

The reader asked for the elements that it knew, so any other was dropped unseen. It now also walks every element, and reports whatever is not on its list. A misspelt or misplaced element is then caught by the same rule as `altitude`.

| question | options | choice |
| --- | --- | --- |
| `responseType`, `urgency`, `severity`, `certainty`, `onset` | Report them, add them to the text, or carry them beside it | Beside it, in about ten bytes. Three are in every file, so a report would teach alerters to ignore reports. Words in the text would be in English only |
| An all-clear | A cancellation, or a warning with a flag | A flag. A cancellation has no words, and an all-clear often says "boil your water". The rules for updates need no new case |
| `Past` alone | An all-clear, or only no siren | No siren. Earthquake reports use it, and those are no all-clear |
| An update with no `info` | It replaces the warning with nothing, or changes nothing | It changes nothing. The first reading is a false all-clear if it is wrong. At first only its own app remembered it, so a colleague's next update stood beside the old warning. It is now issued with the old words |
| A Cancel that rewords its area | Let the codes decide, split its names at commas, or compare the whole set of pieces | The whole set. [Codes gave a false all-clear](bugs/cap_cancel_with_same_and_ugc_ends_all.md), and splitting alone would let "Main Street, Portland" end a warning for "Portland" |

## Clocks: an age is an interval

The least age is what has been counted. The greatest is known only while the count is unbroken. A card states as fact only what holds at both ends, and otherwise says which end is in doubt. Where only the alerter can know, she is asked, and the alert goes without waiting for her.

"May still be in force" was first meant for any alert whose count was short of its lifetime. Solar nodes are off each night, so with right clocks nearly every alert would have had that tail. It is now only for one that came already expired. It has no siren and keeps the state `expired`, as a replay looks the same.

## The limit of 16

It only kept an app from pushing its own live alerts out of the 256 threads that everybody keeps. A severity would have needed the alerter to rank each alert rightly in a hurry. The app now signs an alert in force again, silently, if it would be the next to go, so the limit is those 256.
