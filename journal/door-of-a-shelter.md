# A crowd kept itself out of a slow gateway

## The problem

At a tenth of our server's speed, 5,000 phones that dialled at once stalled at about 500. The gateway accepted 16 connections a turn, so the rest lay in the kernel's queue, oldest first. A phone gives up after 5 s. Once that queue was longer, every connection that reached its front was dead. An emergency stood in the same queue, for up to 31 s even at full speed.

## The options

| option | why not, or why |
| --- | --- |
| A mark in clear | [Built earlier](shelter-flood.md), and taken out, as any listener could read it |
| Single-use tickets from an earlier attachment | They cost the gateway no key exchange. But a phone spends one on each dial, also of a dead address, and a ticket that is used twice shows an emergency. A newcomer has none |
| One ticket with a secret, for many dials | Its name links a phone's connections |
| A tag for the gateway's key, in the address that is dialled | It would reach data channels too. But gateways share an address, so the phone must guess the key, and it can't tell of an emergency that is written while it waits |
| The gateway says *wait*, and the phone *knocks* | Built. It needs nothing stored, and no guess. It costs one key exchange for each phone that waits |

A knock is a keyed hash of a count, the gateway's nonce and one bit. Without the nonce, a listener could replay a knock on a connection of her own, and learn the bit from how soon she is let in. The latest to knock goes next, which spends no handshake on the dead, and hides an emergency among the lucky. It does not hide it fully: who is served first can be seen, whatever is sent.

## What a restart then cost

With the door open, the profile showed the rest. These are single runs of `harbor bench shelter` (5,000 phones, 100,000 texts) with a development build, on a machine with a load of two to four times its cores.

| change | the gateway's processor time for the restart |
| --- | --- |
| The door alone | 20.8 s |
| Rolls of names in place of copies, and comparing only a list's own span | 15.5 s |
| Digests wait for the rolls, and are answered 128 ids a turn | 8.7 s |

We expected the rolls to do it alone. But the digests came before the rolls were answered, so each text timed out, went to the second folder, and was counted four times. A first profile gave 45% to a thread that reads the disk. That came from our putting the store on tmpfs, which can't read without blocking.

## One exchange for a text

An app asked first so that it could be refused, and so that it could seal a text more tightly for the air. Sealing by a guess would spend air, so the *standing leave* covers only homes that IP reaches, and ends when any is lost. A text for the radios is still two exchanges, on purpose. As 5,000 phones with leave can all write at once, the turns of a flood moved into the gateway, which holds one unsaved text for each app. The bench's flood is bound by its own apps on this machine, so it could not show this change's gain by itself.

## What it all gave

These are release builds on an idle machine of 32 EPYC cores, three runs of each in turn, with the three shelters side by side. "Before" is c9097026 and "after" is 3fbba22c. The later benchmark gives its callers threads of their own, which flatters its emergencies at full speed.

| shelter | figure | before | after |
| --- | --- | --- | --- |
| Full speed, 4,000 phones, 100,000 texts | The flood, in texts a second | 5,100 to 6,100 | 8,700 to 9,400 |
| | Its processor time | 17 to 21 s | 18 s |
| | All served after the restart | 10.2 to 11.9 s | 2.7 to 4.0 s |
| | Its processor time | 10.6 to 12.5 s | 5.1 to 6.2 s |
| | Its emergencies, p99 | 8.6 to 9.9 s | 1.0 to 1.2 s |
| 5,000 phones, 100,000 texts, and only the restarted gateway slowed ten times | All attached | Not in 110 s | 17 to 18 s |
| | All served | | 29 to 31 s |
| | Emergencies, p99 | | 6.7 to 8.0 s |
| 5,000 phones, 10,000 texts, both nodes slowed | The flood's emergencies, median and p99 | Not in 110 s | 0.13 to 0.19 s, and 1.6 to 1.8 s |
| | First saved on one machine | | 405 to 559 |
| | The restart's emergencies, p99 | | 4.9 to 5.2 s |

So one exchange did not lower the gateway's processor time for a flood, or the threads' wake-ups took what it saved.

## What bounds the misses

- **An emergency in a slow restart** takes about 5 s with a tenth of the texts, so most of that is the door. Before the gateway can read a knock it must accept, upgrade and answer that phone, and the profile there is mostly the kernel's sending. The rest is the store's replay, and one turn that lists 100,000 texts for the mirror.
- **An emergency in a slow flood** is quick at the median. We infer that the slowest are those of the first seconds, when the sockets' threads read 5,000 texts in order of arrival. We did not trace it, nor the texts that were first saved on one machine.
- **Pings** took over a core of the slowed gateway in a development build, as each idle phone sends one every 3 s.
- **With less processor than that,** as in a slowed development build on a loaded machine, the rolls were late, texts went to the second folder, and serving all took 118 and 202 s.
