# Any alerter revises any alert, and a person settles the time

## The problem

A tester, a model, had one alerter issue "Evacuate now" from a CAP file and another open its Update, "Do not leave". Residents had both in force, because only the key that began a thread could revise it. Shifts change, so that is plain use.

## Options

Only the last was built.

| option | for | against |
| --- | --- | --- |
| Refuse, and name the colleague | No new format | The warning stays until that person is found |
| One key for the office | No new code | Nobody can be revoked alone |
| Any key's version displaces the last in every ledger | One entry for an alert | A thief's cancellation would outlast the revocation of the key, as nodes would have dropped the warning |
| Each key keeps its own thread, which names the line that it revises. Apps show the latest by a listed key | Nodes keep and limit alerts as before. A revocation undoes what the key did | 8 bytes on a colleague's version, and one entry for each signer. A thief can cancel anyone's alert until revoked |

CAP needed little more. An alert already said which file it carries, so that a restored app could go on, and a colleague is in the same position.

Two alerters can begin alerts in the same second, which then share a number. That number means the app's own, and a file about the other is refused with the cause.

## An alert that comes after its file's update

An app applies the files that it has read to an alert that comes later. The first idea was for every alerter's app to end whatever any known alert refers to. That is unsafe: an update that splits an area is several alerts, and a colleague who had only the first would cancel the thread that the second revises, with a later date. So only files that were opened on this app count, and each acts on an alert once.

## Asking for the time

With no gateway, a file whose blocks follow each other sounded the words of both. At a slow gateway an expired file sounded. The app now asks wherever the alerts differ within the span of times that it may be.

Asking whenever the clocks differ would stop a script on a fast laptop from issuing a fresh tsunami warning, which `cap_fast_signer_refuses_warning` forbids. So nobody is asked about an end that readers' own clocks will enforce, or when the file was sent within the hour before the earlier clock's time.
