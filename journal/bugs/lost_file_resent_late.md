# A lost file is sent again by radio only after 50 minutes

**Found** earlier, by the models that wrote the product, and listed as a limit. **It stays:** a shorter wait only moves the cost.

**The trace.** A file of 20 KB crosses one hop, and the far node is wiped while nobody is polling it. It is delivered after 3,288 s in the simulator. Where a node is seen to go down, the wait is 10 minutes. Here its origin has no sign of the loss, and sees just what it would if the recipient's app were closed.

**Tried.** With 10 minutes for that case too, it is delivered after 888 s. But a file whose recipient is merely away for two hours then goes four times where it went twice, which is 60 KB of needless air in place of 20. That is the common case, and each copy takes a fifth of the hour's duty.

**Why no timer does better.** The two cases look the same until the far end says something. A node that has lost its disk can't tell that it has, and its hello is the same as after any restart.
