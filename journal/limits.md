# The proofs of the limits

[The manual](../docs/limits.md) says what no program can know. This page has the argument for each: two different stories that give the program exactly the same inputs. Where more bytes or more witnesses would tell them apart, it says so.

## Clocks

An app can't always know how long a message has been on its way. Its *wall clock* tells the date, and may be wrong. Its *steady clock* can't be set, but counts only while the app is awake.

In each case below the page says "Overdue", and names the clock. Where no clock says so and the app trusts none, it says "This app can't tell how long it has been, so the time may have run out." The message is still sent or awaited until the app has [counted its lifetime](../docs/internals/client.md#overdue-expired-and-missing). A script's line has `overdue` set for as long, and its `state` is `expired` or `missing` only while a gateway bears out the device's clock.

| one story | the other | what the app sees in both | overdue by |
| --- | --- | --- | --- |
| A device and its gateway are five days slow, and the app never saw them go back. Both are put right while the app is closed and the gateway restarts | Both are off for five days | Two wall clocks five days on, and a gateway that has just started | Both clocks |
| A device with no link is set two hours ahead, and meets a gateway that is as fast | It sleeps for two hours, and wakes at another gateway | A leap that its steady clock lacks, and a new gateway that agrees | Both clocks |
| A fast device is put back two days, in four days with the power off | Two days pass, and a slow gateway is put forward two | Its own clock two days on, and a restarted gateway's four | The gateway's clock |
| A clock is put back a day while the app is closed for a day, on a phone or across a boot, and no gateway is in reach | The app restarts at once | Its own clock unchanged | None. A restored app, or one that has seen its clock go wrong, says that it can't tell |
| A sender and their gateway are a day slow, and a node restarts before it passes the message on | The message lies for a day on that node, which is off | A date that is a day old, and an age of nothing with a break in it | The date |
| A sender and their gateway are five hours fast, and the message lies for ten on a node that is off | They are right, and it lies there for five | A date that is five hours old, and an age with a break in it | The date, five hours late. The app says meanwhile that it can't tell, unless the date and the age agree |
| A node adds 71 hours to an age, and one resident's clock is in doubt | The journey takes 71 hours, and that clock is wrong by another amount | An age of 71 hours, and no date that it can trust | The age |

Each pair is alike only while nobody else can be asked. Where a neighbour of a slow gateway has a later time, the app heeds it, so the first and the fifth pair give only the label, and never `expired` or `missing`. A neighbour's earlier clock or its uptime could tell the second and third pairs apart, and the app has neither. So the label can be early there.

**A very old message can look new.** To save bytes, a message carries a date that repeats, as the hours on a clock's face do. The dates of release 0.4.0 repeat every 80 hours or every 10.6 days. In one story such a text is new. In the other it was written that much earlier, and lay on a node that was off and has no clock.
Its bytes and its age are the same. The app gives the latest time at which it can have been written. The same holds for today's dates after [480 days or six years](../docs/internals/client.md#when-a-message-was-written).

## Blocks

An app can't always know whether a message was written while its sender was blocked. In each case below, the message first arrives after the block was lifted. It is kept and confirmed, and labelled "May have been written while blocked". A text or a file is folded, with no sound, and an emergency is shown.

| written in the block | written after it | what the app sees in both |
| --- | --- | --- |
| It waits for an hour on a node that is off | Its sender and their gateway are an hour slow, and that node restarts | A date in the block, and an age of nothing with a break in it. Asking the sender doesn't help, as those clocks may have been put right while the app was closed |
| A phone is closed for two hours, lifts the block with no gateway, and is closed again | It lifts the block at once, on a clock that is two hours fast, which is put right while it is closed | The same three readings of its wall clock, and a gateway that can vouch only for the whole span |

With no restart, the nodes' count overrules a slow clock, unless that is slow by under six minutes. An emergency is never kept away on such evidence, as it may be a new one.

## Backups and devices

**A restored app can't keep a block that it has had no word of.** In one story Ana blocks Ben after her backup, at a gateway that is then cut off, or at none. In the other she blocks nobody. She is restored at Ben's gateway, and he writes.
Her records and all that she can reach are the same, so to keep his text from her in the first story would keep everyone's from her in the second, for as long as the cut lasts. The app waits 2 s, and then shows it, and says "Blocks that you made since your backup may be missing". When her roster comes, he is blocked again and the text is folded.

**A restored app can't open a text that was sealed with a key from after its backup.** In one story Ben restores his backup, and a node hands him Ana's unread text. In the other a thief restores that backup, and plays it a recording of a text that Ben has read.
The records and the bytes are the same, so whatever opened it for Ben would undo forward secrecy. The app opens all that needs no such key. It says once that some mail did not open, and names no sender, as a forgery looks the same. The text comes when Ana's app next runs, and she is never told "delivered" before.

**A restored app that is cut off from its roster can't say what became of a message that its backup lacks.** In one story Ana wrote nothing after her backup. In the other she wrote at a shelter that has been cut off since. Her new device has the same records and hears the same.
It shows no line and no fate for such a message, and each conversation says that the app may lack what it sent. The nodes still deliver it. When the cut ends, the shelter mails her the roster, and her app then reports any that has expired with no receipt.

**Only clocks can say which of two copies of an app wrote first.** In one story the phone writes, and then the laptop that was restored from it. In the other the laptop writes first, and the phone is used again. Let each text lie for a while on a node that is down, and let the clocks be unconfirmed, or off by more than the time between the texts.
The reader gets the same bytes at the same times. The app also can't order two texts for busy radios within the same 20 minutes, which is all that their dates say. That is a saving of two bytes, and no limit. The app takes the likelier order, and puts a divider between them that says so.

**A missing message can hide that two copies of an app have written.** A reader has message 3, and lacks 1 and 2. A message with the number 1 comes. In one story it is the one that went before message 3, from a clock that was fast. In the other it is new, from a copy of the app that was put back unnoticed.
Only the second message tells which. Until that comes, the first stands in the gap and the gap is still shown. If it then shows that two copies wrote, a divider is added. This is a choice, as message 3 could name the marks of all its unconfirmed ancestors, at two bytes each.

**A restored reader can't place an undated text among those that it has forgotten.** Ben is restored, and gets Ana's third message. Then a first one comes, from a clock that is in doubt, with an age of nothing. In one story his lost device had it, and this copy lay on a node that was off.
In the other Ana's app has been put back unnoticed, and she has just written it. The marks that would tell were on his lost device and in the life that hers has forgotten, and her app need never run again.
The app goes by the age, and says that an app was restored and that the messages there may be out of order. It claims no second copy. More bytes would often tell: her message could name her earlier starts, or his roster could keep their marks. `crates/resident/client/tests/client/forks.rs` plays both stories.

**A refused draft may have gone.** In one story an app is closed with a file waiting, and is opened again. In the other its disk is copied then, the file is sent, and the copy is put back. The records are the same.
So if a gateway refuses a draft from an earlier run, the app adds that it may have been sent before, if the app was put back from a copy. Likewise such a copy sends a draft that was refused after the copy was made, and shows it as sent.
This limit holds only at a gateway that lacks the roster. At the one where the draft was sent or refused, the copy gives it the same fate.

**An app that was put back from a copy can't tell what it has forgotten doing from what another device did.** In one story a copy is restored, signs a note, and is replaced unnoticed by the older copy. In the other that restore is on a second device, which is closed for now. The same note reaches the same records.
The app steps back, and says that its identity is or was in use on another device or copy. Its mail waits, and comes once its resident writes or takes the identity back.
An app knows a note that was signed in its own store, and a laptop's app one from its own folder, and outbids it. So this is a limit only where a browser's storage was erased, a backup was restored there, and the older storage was then put back.

**Nor can it tell which of two restores on either side of a cut was later.** Each knows only the other's latest note. A later restore with a wrong clock signs the same note as an earlier one with another error, and so do two restores that have each moved since.
Exactly one steps back, and says so in the same words, which claim no order.

## Groups

| one story | the other | what the app sees in both | what it does |
| --- | --- | --- | --- |
| Ana writes to Ben alone, and then to their group. The first is held up | Both are for the group | The same second message, as it doesn't say what the first was for | It shows the gap in both conversations, and in the group says that it may be for either |
| Cai was removed beyond a cut, or after the backup that this app is from | Nobody was | The same list, and no word from any member | It sends Cai a copy until it hears. After a restore it says that the list is from the backup, until a member bears it out |
| Cai adds Dee as Ben removes him. Only Ana takes the addition, and she has blocked Ben | Nobody takes it, and Dee's changed app says that Ana has | At Ben's app, the same words from Cai and Dee, and none from Ana | It leaves Dee out of his posts until he adds her or the block ends. Once her app has sent him its list, it says "This list may lack Dee", and each post says "Not confirmed by Ana". Any word from her would show him that her app runs |
| Ben, whom Ana has blocked, adds Dee and tells only Ana, with a changed app | He tells everyone, and the other copies are late | At Ana's app, the same word | It takes the change and says nothing to him. Once she writes to the group, the others learn of Dee from her, and he from them. So a block hides her words from him, and not that she is in the group |
| Ben adds his mother before he hears of his removal | He has heard of it, and adds an accomplice or a new key of his own | The same words at the same times | It lists her if any member took the addition first. She can then add him again, which every member sees |

The first is a choice. Each message could say what the unconfirmed ones before it were for, at the cost of air.

## Nodes and their disks

**Every disk with a copy is lost, and the sender never returns.** That is a gateway together with its mirror or with the node that it passed the message to, or the whole machine of a node that IP joins to no other. What survives is just what would if the message had never been written.
Its sender last saw "Saved", and never "Delivered".

**A text that is saved just after an unnoticed cut is on one machine.** No bit leaves the gateway between the cut and its loss, so only the words are left to choose. The app says "Saved · in one place" until another machine has the text.

**A lone node can't tell a disk from a virtual machine's disk in memory.** Both answer every request alike until the host loses power. The app says "Saved · in one place" there too. `crates/node/core/tests/node/mirrors/counts.rs` plays both of these.

**A node keeps only so much of the mail that it can't prove was rightly taken.** Bob and Ben share a 16-bit hint. Only their home knew of Bob, and it is wiped. Ben's changed app then says "taken" to a text that has come for Bob by radio.
The node keeps that text for him, in a 32nd of its store that holds up to 65,536 messages. If later mail by air overfills that, or the disk is full, only the text's origin and its sender still have it. They send it again, and the sender is not told "Delivered".

**A cancelled message may still arrive,** as its sender's app says. It may have left her gateway already. Or that gateway's mirror was off at the cancel, and has come back while the gateway is down. The mirror then sees just what it would if nothing had been cancelled, and must send its copy on. The gateway drops that copy if it gets there first.

**A restored app that is cut off from its roster can't tell who a new contact is.** A text names its sender by a short number, which only the lost device and the roster could read, and its bundle names no origin. Whether Cai or Dee first wrote after the backup, the app has the same state
and gets the same header, so it can't know whom to ask. It declines the text, whose sender sees "Saved". After 6 hours by radio her own app asks why no receipt has come, and the text is shown once that exchange is over. This is a choice, as two more bytes on every bundle would name its origin.

## Calls

| one story | the other | what is the same | what happens |
| --- | --- | --- | --- |
| A call was closed, and the close is only on devices that are off or cut off. That can follow an upgrade from 0.3.0, or a gateway's restore while its mirror is down | Nobody has taken it | Every running node and app has the call, and no mark | It goes to a person as one that needs them, as the other guess could leave a caller with nobody. It is closed there as soon as one of those devices is back |
| A call was closed while its caller's phone was off, and that comes back after over 14 days, at a gateway that has restarted. The gateways that kept the close are out of reach or needed the room, and the apps that knew it are off | Her phone and her gateway were that slow when she called. The call was lost with every disk that had it, and both clocks were then put right | Her app has no answer, and two clocks that have leapt. The desk has a call with an old date that it doesn't know | Her app sends it, and a person sees it with that date. It is closed there as soon as an app that knew it is back |
| A dispatcher took and closed a call that a second desk shows too, and left the list before that desk's gateway heard of either. No listed dispatcher's app has seen the close, and the operator could reach neither its gateway nor her app | She left first. Someone with her key and a captured gateway then signed the close, with an earlier date | The second gateway has the same bytes from the same gateway, after the same plan | It stays new there and rings, as the other guess could leave a caller with nobody. It says "Closed by Maria, who is no longer listed". It is closed once a listed dispatcher's app has run at the first gateway |
| A desk has shown a call, and its apps, its gateway, that gateway's mirror, the caller's app and her gateway have all gone down | She never called | No running device has any trace of it | It goes on once that gateway, its mirror or any of those apps is back. Until a person takes it, her app advises her to seek other help |
| A call waits while the operator's key is lost and every dispatcher is replaced | It is random bytes | Nobody who is left ever had the secret that opens it, and whatever opened it for them would open it for a node | Her app says that no desk has it. When it next runs, it seals the call for the new dispatchers |

`crates/resident/engine/tests/calls` plays each of these, in `upgrades.rs`, `closes.rs`, `sticks.rs`, `leaps.rs`, `standby.rs` and `plans.rs`.

## Alerts

| one story | the other | what is the same | what happens |
| --- | --- | --- | --- |
| An alerter, their gateway and all its neighbours are slow by more than a new alert's lifetime, and a node restarts together with all its neighbours before it passes the alert on | The alert is that old, and that node was off for as long | Its bytes, and an age that has a break in it | It doesn't sound beyond that node. It is listed first, as "May still be in force" |
| A device, its gateway and most of that gateway's neighbours are fast by as much, and a node restarts together with all its neighbours before it passes the alert to them | Those clocks are right. That node was off for as long, and any other neighbours are slow | The same, and every clock's reading | The same. It sounds once the device or its gateway is put right, or at another gateway |
| A node with a fast clock takes the plan that drops an alerter, and is put right while it and all its neighbours are off. She then warns from a gateway that has missed the plan | Its clock was right, and her warning is from before the plan came | The date that it stored, and an age that has a break in it | It sounds after a minute, and its card says that it is from a former alerter |
| An alert is issued on a reset clock with no gateway, and its app is closed for days | It is issued days later, and its app is closed for a minute | The clock reads the same at the issue, and is right at the next start | It sounds, and says that it was written at an unknown time. Its alerter is asked whether it stands |
| An alerter's clock loses five hours unseen, she issues with no gateway, and it is put right while her app is closed | Her clock is right, and she issues five hours earlier | Every reading of her clock and of her gateways' | It keeps its date until she answers the same question |
| A lone gateway is slow, and a CAP file has expired | The laptop is fast, and the file is in force | The file, and both clocks' readings | The alerter is asked for the time. If the file was sent within the hour before the earlier reading, it is issued, and the alerter is told that it has expired by the later one. Its card says that it may be out of date |
| A Cancel with no area names a file that the app never read, which replaced the update in force | That file was for another part of the area | Every file that the app has | The alert stays, and the app asks for the missing file |

In the first three pairs, one neighbour that stayed up would tell how long the restart took. In the next two, only the alerter knows. On Linux the time since the boot tells the fourth pair apart, unless the machine has been booted in between. It can't do so for the fifth, as it stands still in a virtual machine that is paused.

## Floods

**A gateway can't tell junk emergencies from real ones.** In one story 600 newcomers call for help at one gateway. In the other, one person makes 600 keys and sends a few sealed bytes with each. Keys are free and nodes can't read, so the gateway gets the same.
A real newcomer's emergency takes its turn behind them, and is shown as "Saved" meanwhile. It is never refused. Keys that the gateway has known for a day, and other gateways, have shares of their own.

## Browsers

**A browser can erase a phone's messages, and an identity that has no passkey,** as Safari does after 7 unused days and a private tab does when it closes. The page then gets just what it would on a new phone. Its first screen says that this can happen, and `phones/visits.test.js` checks those words.
A prepared phone offers to keep its identity in a passkey, which is not erased. Only a backup brings messages back, or the identity of a walk-up page, as browsers allow no passkey over plain HTTP. An identity that was made without a passkey can go only into one with a *large blob*, and the page says so if the device has none.

**Any Wi-Fi where a walk-up page is opened can read that page's identity.** The page comes over plain HTTP from the same address in every region, so a browser can't tell a false host from the one where the resident started. The page says so at all times. A prepared phone and a laptop are not exposed to this.

**Chromium drops every site's service worker if it starts on a full disk.** In one story a phone was prepared, and its browser then started on a full disk. In the other, the site was never opened.
In both, the browser has nothing that answers for the site's address, so with no internet it runs none of our code and shows its own error. Only the site's https server can give it that code again, and no gateway may hold that certificate.
The resident can call from a gateway's own page. Their identity stays on the phone, and opens once the site is in reach. `crates/resident/page/phones/full.test.js` shows both.

## Plans and modems

**`sign` can't know of a dispatcher who was removed under release 0.3.0 or earlier.** Plans of those releases kept no list of dropped keys, and each replaced the one before. In one story, the operator dropped Olga then, and now signs an old region file that still lists her. In the other, someone else was dropped then, and Olga, who was never listed, is added today.
Unless the folder still has a plan that lists her, the folder, the nodes' plans and the region file are the same in both. So `sign` lists her, and says that the plan before did not. An operator who knows better puts her key in `revoked_desks` or `revoked_alerters`, and it is then refused for good. The test is `a_desk_that_an_earlier_release_dropped_is_named_as_new_unless_the_region_file_revokes_it`.

### Whether a plain KISS modem has sent a frame

This holds for a TNC that speaks only standard KISS, and must listen before it sends. Direwolf is free of it as `modem = "direwolf"`, since the node then asks what it still holds.

In one story the channel is empty, as the neighbours are off or out of range, and the modem sends each frame at once. In the other, something that the modem can't decode keeps the channel busy for an hour, and it then sends all that it has kept.
A plain KISS modem tells its host only of frames that it decodes, and can't be told to drop one, so the node gets no byte in either story.

To be within its duty in the second story, a node would have to stop for good once it had given the modem one allowance with no answer. In the first, two such nodes would never find each other again after a long fade.
So the node counts each frame as sent within a minute, and `harbor status` calls its figure an estimate. In the second story the modem can pass its duty by as much as its buffer holds.
So `harbor region sign` refuses a plain KISS modem in a band that limits duty, and warns of one where no band is stated. Use Direwolf, ACKMODE, MeshCore or an SX1262, or accept the risk with `band = "other"` on that channel.
The tests are `only_with_ackmode_does_silence_show_that_a_frame_is_held` and `a_plain_kiss_modem_is_refused_where_the_law_limits_duty_unless_the_operator_accepts_it`.

## Sticks

A node can't know whether a stick has arrived. In one story it has delivered an emergency, and in the other it lies in a drawer. Until a link or another stick brings word, the node lists that emergency as one that "was copied for a stick 10 min ago, with no word since". After a restart it says "at least 10 min ago". `an_emergency_that_was_copied_for_a_stick_is_listed_as_that_and_hides_no_other`
