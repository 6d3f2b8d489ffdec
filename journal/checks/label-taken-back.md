# The checker fails a label that a clock has taken back

Seed 710502, with borders, fails as "neither delivered nor reported expired in time". Its sender's app says "overdue" on time. Its clock is then put back an hour, so it withdraws the label, as the manual says. The text is delivered later. The checker drops the allowance for the app's own count once a label is withdrawn, so the fault seems to be the checker's.

We kept that allowance wherever the sender's clock was put back after the label, and the shrunk trial passed. A second model found that too lenient, as a step of 1 s hours later excused any withdrawal. It was undone, and the seed still fails.

The right rule excuses a withdrawal only if a backward step lies between the label and that moment, and leaves the clock before the expiry.
