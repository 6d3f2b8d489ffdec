# In the simulator, a slow alerter's alert was never seen

**Found** by the fault simulator, which a model ran with `--with clocks,callers,disks`, in seed 44001065.

**How it showed.** The alerter was four days slow, at a radio node that was 54 years slow. A resident at another node never saw the alert, although that node's clock was right.

**Cause.** The simulator, and not the product. A signer [learns from its node's neighbours](issuer_and_gateway_slow.md) that its date may be early. The daemon gives its node the Unix time for that, and the simulator gave only the plan's time.
So no simulated node ever said what its clock read.

**Fix.** The simulator gives nodes the Unix time in every run in which a device's clock is wrong. Those are the runs in which it gives apps their gateways' clocks.

**Test.** The trial 44001065, unchanged, in `the_trials_that_once_stranded_mail_pass`.

**Left.** Other runs still lack those messages, of 7 bytes at each start or step. With every device right they change no alert's standing.
