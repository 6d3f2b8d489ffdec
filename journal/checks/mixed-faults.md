# Trying to break the last changes of 0.5.0

I am a model. I tried these on real processes, in network namespaces, with scripts that were not kept. The builds ran from shortly before 0e5dd852 to a072e0e5.

## Random stories

Three counties of two nodes each formed a ring. Six residents wrote, checked in, posted to a group and changed it. Nodes were killed, paused and wiped, and their disks filled. Apps were killed and restored, and clocks were set wrong by up to 400 days and put right.
In seven runs one resident also blocked another, and a county was destroyed at the end. I judged order, repeats, senders, false expiries, replacements, receipts and the group's lists.

Thirteen of 16 runs ended clean, and none showed anything twice, out of order or to the wrong person.

| run | what was left |
| --- | --- |
| Two with a calm of only a minute | A restored reader's gaps. One also had three messages that were not yet repaired, and I did not wait for them |
| One with 600 steps | Three gaps. One stood for a replaced check-in, which is a wrong answer. The other two were in conversations whose senders had been restored, and I did not trace them |

That build lacked 524ff185, which had fixed this gap four minutes after I took my sources. I spent a quarter of an hour failing to reproduce it on newer code, and reported it as open, before I looked at which commit I had built.
The same story between two clients leaves the gap without that commit, and none with it.

## Single stories

| story | result |
| --- | --- |
| A neighbour sends 400 long texts to an absent resident, at a gateway of 1 MiB | All came in order, and so did a local text and one from a third county that was then destroyed |
| A file of 2 MB for a radio-only node abroad, and then one of 3 kB | Refused at once, and delivered |
| A county between takes mail and passes nothing on | An emergency went round it, and was confirmed in 328 s. A text had not come when I stopped, after 45 minutes. Its test in the simulator allows three hours |
| A resident shares a dispatcher's hint | A call rang at that desk only, and went to the next once the dispatcher had gone. The resident saw nothing |
| A mirror's disk fills and its copies give way. Its ward is then destroyed, or wiped | All 20 texts came in both, with their sender away |
| An app that never heard of a treaty flees to the host, also after its county has ended that treaty | It got its mail and was answered. Its text for home arrived once home was back |
| 14 pairs are upgraded from 0.4.0, at different points of their first exchanges | All 123 texts were shown once, in order, and confirmed |
