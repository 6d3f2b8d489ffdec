# Readers work out what an incident's files leave

## The problem

One version of a thread held. Alerters who were cut off could give one thread to two shores' orders, so their apps repaired each other's work by signing again. Each of three special cases made new bugs: one [revived a replaced order](bugs/starting_alerter_revives_replaced_order.md), and one [lost a live one](bugs/second_update_across_cut_cancels_order.md). All needed an alerter's app to run, and guessed a colleague's file from the nodes of its alert.

## Options

Only the last was built.

| option | against |
| --- | --- |
| One comparison on each alerter's app, which signs whatever is lacking | An app must run, and one with half of the facts sounds old orders |
| Each file is a bulletin of its own | A feed uses up a key's 256 threads and its air |
| Each alert repeats all that its signer knows | A thief's Cancel would outlive his revocation |
| Each alert has a *dossier* of its own signer's files, her endings by hand, and the versions that she knowingly replaces | More bytes, and a line can have two live versions, which need two numbers |

The rules moved to `harbor-alert`, where readers and alerters share them. An alerter's app still applies a file that it had refused, and that can only end or narrow a warning.

A new version of the format would have made every phone of 0.5.0 drop updates and cancellations. So the dossier rides among the references, where that release passes over it. Such a phone still shows the last signed version of each thread.

## Cost

By its layout, a dossier is about 60 bytes for a first warning, and its files are capped at 400. That was not measured on the air. An update that begins a thread is kept for a week.

## Evidence, and wrong guesses

`an_incidents_files_give_one_result_in_any_order_and_by_any_alerters` passed 3,300 seeds with the first version. It has no revisions by hand, drills, evacuees or long texts, and a tester, which is a model, then found five bugs in just those: [one](bugs/cancelling_one_part_ends_the_other.md) took only plain use.

## The rules in full

[The manual](../docs/reference/alerts.md#cap-files) has the ordinary cases. These are the rules as they were built, with the rarer ones.

| element | becomes |
| --- | --- |
| `msgType`, `references` | An `Alert`, an `Update` or a `Cancel`, as below. Any other is refused. An `Update` with no `info` issues the words of what it refers to again, with the same area and end. An `Alert`'s references are reported, as is an `Update` with none, and so are a `Cancel`'s own words and a later `effective` in it |
| `effective`, `expires` | An alert ends with the latest block for its area, at most 7 days off, and any earlier end is reported. A translation with none lasts as long as the original, and any other block 24 hours from its issue, if it was sent in the last week. A file that has expired, or is not yet `effective`, by both the device's clock and its gateway's, is refused. So is one that has expired by the later of them, where a neighbouring node's clock bears that out, or the file has no `references` and was sent after the time that the earlier one reads. With no gateway, a block that is effective from `sent` has begun. If only some blocks are in effect, the rest go when you issue it again, and their areas keep the earlier warning until then. That leaves the file's other alerts as they are, and brings back no words that an alerter has changed or cancelled |
| `polygon`, `circle` | The nodes inside or within 2 km, also revoked ones, which residents keep as their homes. The plan needs degrees or an [`origin`](../docs/reference/region.md) for that. `--everywhere` ignores them, also for a file that has been issued without it, and still holds when that file is issued again. It also passes over an outline that can't be read. A polygon of under three points counts for those points and is reported, or is refused if it is all that its block draws |

With no gateway in reach, the device's clock ends no warning. Each block that was in force at `sent` is issued with the end that the file gives it, and readers' clocks end it then.
The time may be anything from `sent` to the device's clock then, and at a gateway anything between the two clocks. The page asks for the true time, and the command exits with 1 unless it has `--now TIME`, if within that span:

- a block takes effect;
- with no gateway, the whole file expires, or one block does while another for its area goes on;
- at a gateway, a block expires, unless the file was sent within the hour before the earlier clock's time.

The messages that `references` join are one incident, and may be opened in any order and by any alerter, also after a restore. Each alert says which of the incident's files its signer has opened, and every reader's app applies the rules below to those. So alerters who were cut off from each other need not run their apps again.

- An `Update` replaces all that it refers to, even if it has itself expired or has no area here. If the warning went to the whole region, so does an update that draws the same outline, or only points that are near no node. If `--everywhere` sent it there, any points will do.
- An `Update` leaves out any area for which an alerter has cancelled its warning since it was sent.
- A `Cancel` ends what it refers to. If it draws another area than the warning did, the warning stays at the nodes within 2 km of what is left, unless you pass `--everywhere`.
- A `Cancel` that draws nothing must have each of the warning's `geocode`s and `areaDesc`s, if it has any of that kind. A semicolon parts two names, and those of the warning's language with the most names count. The same names in another order, or joined by commas or "and", will do. Otherwise it is refused, and the warning stays until you pass `--everywhere`, or open further `Cancel`s on the same app that name the rest.
- A `Cancel` with no area also ends what has replaced the latest messages that it refers to.
- A message whose latest reference is a `Cancel` for a part also refers to what that left in force, unless it draws only other ground.
- Otherwise either also replaces an earlier message of the incident that it doesn't refer to, where one's area lies within the other's. For an `Update`, the two must have the same outline or `areaDesc`.

A file that changes nothing is refused, and stays on the app that opened it. If an earlier alert of the incident comes later, that app applies the file to it when it next runs. If two alerters open one file at once, residents see one alert, and updating or cancelling either thread does so to both. A version that was made with no file ranks by when it was signed. A device that has stepped back for another must take the identity back first, which the command does by itself.

Across a cut, two alerters can give one thread to orders for different parts of its area. Both then hold. Each alerter's own order keeps the thread's number on her app, and `alert list` gives any other a number of its own. Revising that one begins a new thread.

The command says which earlier alerts of the incident stay in force, and asks for any file that it needs to tell. After a restore, or for a colleague's alert, that is the warning's own file if a `Cancel` draws another area.
For an alert that release 0.3.0 issued, the app doesn't know when its CAP files were sent. So it refuses a file that is older than the alert's last change, unless the file refers to all of that alert's files and the alert is not cancelled.

| what | limit | past it |
| --- | --- | --- |
| Threads of one key that nodes keep. One that is updated or cancelled is kept for 7 days | 256 | The oldest that is not in force is forgotten |
| Replaced CAP files that a restored app knows of, for each alert | The first, the latest 31, and up to 256 in all that have not expired | One from between can be issued again |
| CAP files that an app remembers | Those of the last 14 days, those whose alerts it lists, and the latest 1,000 others | A file that a forgotten one replaced can be issued, if it has not expired |
| Files that one alert tells of | Its own, and the latest others, up to 12 or 500 bytes in all. An alert that is too large for them has none | Readers go by what the later files refer to |
| Codes, and names, of one file that an alert tells of | 24 of each | A colleague's `Cancel` that draws nothing must have exactly the same ones, unless she has opened the warning's file |
