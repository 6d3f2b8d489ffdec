# Keeping duty across a crash

A node began each life with its whole allowance, and relied on the modem to stop it. No real modem does by default. The limit must now hold through a crash,
a wiped or restored disk and a wrong clock. A node that has spent little must not be mute afterwards, and a frame must not wait for a sync.

## What can't be had

A node with no record can't know whether it spent its whole allowance a moment ago. So either it is silent for a window, or every earlier life left something unspent.

| option | holds after a lost record | cost | built |
| --- | --- | --- | --- |
| Trust whatever is on disk | No | None | No |
| Stay silent for a window | Yes | A new or repaired gateway can't pass an emergency for an hour | No |
| A token bucket that starts empty, with no file | Yes, always | Burst and rate share the allowance. `storm`'s busiest modem spends 160 s in 12 minutes, and a bucket for that about halves the lasting rate | No |
| Charge the time since the record was written, by the wall clock | Only if the clock is right | A Pi that was off for six minutes has lost its hour | No |
| **A record, and a tenth kept back** | Twice in a window | A tenth of the lasting rate | Yes |

## The record

It runs ahead of the truth by three full frames, or a quarter of the last minute's airtime, and is renewed off the modem's thread before that is used up.
A modem that sends all it may for three hours syncs for fewer than one frame in ten (`modem/tests/gate.rs`). A fixed lead of a sixteenth of the allowance would
sync less, but sixteen crashes would then silence a node that had sent nothing.

Time without power counts as none, so no clock is read. The record is rewritten every five minutes while anything counts, or a burst long ago would come back at each restart.

An old record looks just like a current one. So it names its own inode and time of creation, which a copy doesn't keep. A block-for-block image does keep them, and that case is not covered.

A first start also looks just like a wiped disk. The key file's age bounds what the node can have sent, which gives a network that was set up just now nearly its whole allowance.
A node that is installed a day after its keys were made has 5% for its first hour. That is the price that most real installations pay for a rare case.

What the kept-back tenth costs on `storm-long`, where duty binds, was not measured.
