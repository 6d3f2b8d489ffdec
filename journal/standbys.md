# A home keeps a standby of what it forwards

**The problem.** A saved text expired though its reader was at her home, after one gateway was destroyed. She had called at a shelter hours before, so the text waited there. Its origin, which was also that shelter's mirror, lay between the two. A model found seven such texts among 144,000 in a simulated storm. No fault seed could, as seeds never part the survivors.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| The shelter gives its mirror's copy to her home | A shelter would have to vouch by radio to every visitor's home in each cut. Otherwise the homes would send all that mail over the air again |
| The shelter sends her home a spare | Each waiting text and file crosses once more |
| Mail goes back to the home once she has been away for a while | The home would need word that she is back, for every look at a phone |
| The home sets aside what it forwards by IP, until the shelter says that it was taken | Chosen. It costs one word of about 15 B by IP for each forwarded message, and no air |

A text that a sender's hint has sent straight to the shelter now goes by way of the home at once, if its reader is not attached and lasting IP leads there. It used to do so after two to four minutes, as a file still does.

A standby goes on when she is elsewhere and the shelter has no route, or when she attaches at home and IP doesn't reach the shelter. Otherwise the shelter sends the mail back itself, and a second copy could cost air.

**Evidence.** `partings.rs` in the fault simulator's tests plays every choice of origin, shelter and lost gateway on a row of four, with and without a hint, in 144 stories.

**Left.** A standby gives way once the home's store is a quarter full, as a mirror's third copy does later. Mail that was forwarded by radio leaves none, as no word of its delivery would come back.
