# The post office and a gateway's flood, tried as a user

A model that had written neither tried both on real processes, from the manual and the existing scripts' set-up.

## The post office

It sent 17 emails and 5 texts in answer to postcards, through OpenSMTPD, Dovecot and Kannel on loopback. They were written as people write them: below or between quoted lines, in HTML or Latin-1, from another address, and beginning with "Stop", "Start" or "Find".

| find | now |
| --- | --- |
| "STOP" with a warning on the next line stopped postcards, and the warning reached nobody | It is passed in whole |
| A line that began ">20 feet" was dropped as a quotation, with no word of that | It is kept |
| In an answer with only HTML, the resident's own quoted words were joined to the last line | They have a line of their own, marked as quoted |
| An office that was put back from an older copy ignored the answer to a later postcard | The answer still doesn't reach the resident. Its author says that the office now writes back to the sender, which this check did not confirm |
| An out-of-office reply is passed in as an answer | It is left so |

Emails that were fetched together came in another order than they were sent in. They had the same second, so the mail server may be the cause. That was not traced.

## A gateway under load

Four apps wrote 400 to 760 texts in 12 s, to a reader who was away. In the middle of most runs the gateway was restarted or rolled back, or its mirror was wiped. At the end the gateway was killed and wiped, and the senders stayed away.

In all 16 runs, every text that had said "in two places" arrived. Once the senders were back, the reader had every text once and in order. The last 12 runs also wiped the gateway's second folder.

Where the reader's home had been down from the start, the texts of about the first 3 s went on saying "in one place". In the two runs that counted them, all 454 outlived the wipe, so the words erred on the safe side.

The load was far too light to make admission wait. No app was restored, so the expiry reports were not tried.
