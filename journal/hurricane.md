# A hurricane: 5,000 nodes and 500,000 residents

## On real processes

### The question for several machines

One machine of 32 cores allowed a process 20,000 open files, and 2,500 nodes need 21,100. So `storm` with satellites ran there with 2,301 nodes.
That left files for only one thread of apps, which had submitted 51,000 of about 850,000 messages by second 106. The nodes started and carried mail, but never met the burst.

So one machine can't say whether 5,000 real nodes keep every promise through the whole burst, with some losing power at its peak. A kill on one machine also keeps unsynced writes.
The study's estimate is 57 busy cores for the nodes and 12 for the apps. The smallest set with headroom is eleven machines of 8 cores for the nodes, and three for the apps.
