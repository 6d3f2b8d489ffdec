# Following the guides as a newcomer

I am a model, and had read none of the code. I followed the three guides in network namespaces, with a release build of 0.5.0 from shortly before 0e5dd852.

| guide | what I did | result |
| --- | --- | --- |
| The operator's, steps 1 to 7 | Every command as printed, with the quick form of the drill | Nothing stopped me. The call from the island crossed by radio in 13 s |
| The operator's, step 8 | Every command as printed | The border opened, and Cai had Ben's text at her refuge after her county was gone |
| The dispatcher's | In Chromium on `harbor demo --stay`: the alarm, and taking, answering, putting back, closing and reopening a call | The buttons were as named |
| | Issuing an alert | I was stopped: the guide said to press **Send the alert**, and the form has only **Continue**. That button is on the next screen. The guide is mended |
| The resident's | On the same village: a call through its stages, a text, a check-in, **Family** and a group. I opened the dialogs for cards and backups | The buttons and marks were as named |

I did not try the drill on real nodes, real machines, a phone, a walk-up page or a restore from the page. I sent and read an alert only by the commands.
