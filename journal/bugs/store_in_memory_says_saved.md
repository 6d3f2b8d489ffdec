# A store in memory said "saved"

**Found by** a model that wrote none of the product, with a tmpfs and with an overlay such as a Raspberry Pi's read-only mode makes.

**Fix.** `daemon/src/data/memory.rs`. Such a folder is opened like a read-only card: mail that is already in it is still sent, every write fails, and emergencies pass through memory.

| how to see through an overlay | verdict |
| --- | --- |
| Refuse every overlay | Containers on a disk would stop working |
| Look up `upperdir` from the mount table | That path is outside our root in a container, and can be so after an initramfs |
| Make a folder, and read its size (chosen) | An empty one on a tmpfs has 40 bytes and no block |

| how the lab and the tests are let off | verdict |
| --- | --- |
| A variable in the environment | Tests that run a node in their own process can't set one safely |
| A key in `node.toml` | `sign` writes that file anew, and an operator might reach for the key to quiet the problem |
| A file `harbor-scratch` above the folder (chosen) | It works in any language, and goes with the folder |

**Not seen.** A virtual machine's disk that its host keeps in memory looks like a disk. Loop devices were [fixed later](image_in_memory_says_saved.md). The check for a RAM disk has no test.
