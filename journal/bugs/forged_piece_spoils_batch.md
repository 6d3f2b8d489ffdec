# One forged fragment spoils a radio batch

**Found** earlier, by the models that wrote the product, and listed as a limit. **It stays,** as no fix would gain anything.

**How it shows.** A fragment has only the frame's check, under the region's key, and a batch has one tag. Whoever has that key can put in one false fragment. The batch then fails its tag and is sent again. Nothing false is delivered, and no copy is let go: `altered_frames_deliver_nothing_altered` plays it.

**Why no fix helps.** A tag on each fragment would tell which one is false, for 2% of all air. But the forger has a transmitter in range of the receiver. With the same key they can reserve the channel, and with none they can jam one fragment each time that it is repeated. Either stops the same batch for as long as they like, and no code on the receiver can prevent it. The tag would only make them send a frame each turn, in place of one for each batch.

**What bounds it.** A neighbour that takes nothing in is marked down, and mail goes another way.
