# The history check reported a pinned copy that records had driven out

**Found by** a tester that is a model, with seeds 91101 and 91103 of `corvid check-history run`.

**How it showed.** `pinned: rover-3 dropped pinned h339974-r8/kept by 314.7 s`. In one more run of each seed, 91103 raised it and 91101 did not.

**Cause.** The recorder was wrong, and the node right. The rover had been cut off for 80 seconds, and had just refused a put of 200 bytes. Of its 6,000,000 bytes, 1,935,700 were records,
and 4,039,509 were copies that it may not delete. The manual lets a pinned copy give way to records then. The check allows that on a disk that is 90% used, but the recorder counted only datasets, and gave 67%.

**Fix.** The recorder adds `record_bytes` to `used_bytes`. The limit of 90% is the same.

**Test.** The record of that run passes once the records are added to that poll. The check's own tests cover a drop at 80% and at 100%. No test covers the recorder's sum.
