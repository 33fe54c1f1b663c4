# A node of the browser tests never started

**Found by** a developer that is a model, by repeating the tests on a busy machine.

**How it showed.** In 1 of 13 runs of the suite, a node did not answer within two minutes of its first start.

**Cause.** Probably a port that was taken; the rig keeps no log of its nodes, so that is not proved. It chose free ports on 127.0.0.1 and let them go
seconds before the nodes bound them, so any other process could get one.

**Fix.** The rig takes its ports on a loopback address made from its process id, as the harness does. The product and the checks are unchanged.

**Test.** None was seen failing without the fix.
