# Alerts that follow an evacuee

**The problem.** A tester, which is a model, had an alert at home, attached in another county, and heard it sound there after it had been changed to "Do NOT go there" and cancelled. Her phone said "Connected". A border passed no alerts, and an app believed none from a host's gateway.

## The options

Only the last was built. The bytes are reckoned for one change of 260 packed bytes, with 5,000 evacuees at 120 shelters.

| option | bytes over the border | why not |
| --- | --- | --- |
| Her home mails each change to her | 1.5 MB | It is one sealed copy a person, and borders are often radios. Her home is also the likeliest node to be gone |
| Alerts cross, and spread through the host as its own do | 260 | Every channel of every neighbour pays for every alert, with or without evacuees. The host's plan would need our alerters' keys, and a new treaty whenever they change |
| Her gateway follows her county, and keeps a copy for all its apps | 120 letters of about 350, or 42 kB | Chosen. It costs nothing where nobody has fled, and the copy is there when a phone comes on for a minute |

The gateway can't check what it keeps, and needs no key for that: apps check each signature by their own plans.

## How old the word is

A bundle's age is only a least value, so a letter that lay on a dark node would look fresh. The question therefore carries the gateway's own clock, and each answer gives that reading plus the time since the question was heard. That is never later than the truth, and also orders answers that overtake each other.

An app whose plan lacks a new alerter would pass over that alerter's cancellation, and still be told that its word is fresh. So the list has a digest of the signers, and the time on the card stands still unless it is the app's own.

## What is left

- A node that answers keeps its followers in memory. After it restarts, a change waits for the next question: up to 5 minutes, or 30 by air.
- A plan still does not cross to an ordinary resident, so a new alerter's word is not believed until she is home. Her card then says how old its word is.
- No run has measured the letters' share of a radio border.

The tests are in the engine's `tests/travels/alerts.rs`, and the script `evacuees_alert_outlives_its_cancellation` plays it on real processes.
