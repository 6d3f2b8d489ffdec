# An alert's counted age overrules the clocks

## The problem

An app ended an alert if its own clock and its gateway's both said so. In fault trial 74000457 both were four days fast, and a new alert never sounded. The age could not be believed in their place, as it leaves out any time on a node that was off.
That same shortfall broke the guess by which a reader knew an alert that was only dated again: it compared the two copies' ages.

## What was chosen

In both cases somebody knew the fact, and didn't say it.

| change | what it gained alone |
| --- | --- |
| An age says whether it is whole. The app notes how far its gateway's clock is ahead of the date and that age, and allows for it | The trial passes. So does its mirror image, where every clock near the signer is slow, which docs/limits.md had called unknowable |
| A node stores that lead, if it has one | A fast gateway that restarts still sounds the alert for latecomers |
| With no whole age, half of the neighbours' clocks will do. An earlier clock now answers a node that has just started | The alert sounds at a fast gateway that it reaches through a restart or by stick |
| A whole age takes back time that the app had only guessed | Two clocks that leap while the app is closed no longer end an alert that is in force |
| An app remembers that an alert has never been in force | It sounds at the next gateway, or when a clock is put right, and only once |
| A second signing carries its first date, in 4 bytes | It never sounds twice. The guess had also swallowed a true reminder whose first alert lay on a dark node, and told of a cancellation twice |

The signer calls an age whole only if none of its clocks says that it is later. Otherwise a CAP file from a slow laptop would outlast its own end, for which it relies on the readers' clocks.

## Options that were ruled out

None of these was built.

- **Only the age ends an alert.** Every solar gateway would sound yesterday's alerts as it woke, and no CAP file would end on time.
- **Any one earlier neighbour will do.** A Pi with no clock of its own wakes with just the time that makes an old alert look new. That is far commoner than two fast clocks.
- **The app keeps the age whole itself.** Its own time stands still while it is closed, so an alert would stay in force on a phone with no gateway. A lead over the wall clock goes on running.

## What it costs

Each symbol has one more byte. A captured node can call an old alert's age whole, which sounds it with a note in apps whose nodes never had it. A captured gateway could always do that to its own apps, by giving a slow clock.
Time in a paused node's socket, or in the queue for a border, is not counted and doesn't break the age. That errs toward sounding.

## Changed tests

The two `known_issue_` tests are now plain ones, with the same assertions.
