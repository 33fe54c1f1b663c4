# The console misreports some states (open)

Testers that are models saw these in Chromium, on 0.7.0. The first two show on the command line too. No fix was tried, and none has a test.

- Put an input only on rover-3, submit its readers, and kill and retire it. The console says "May miss: silent holders", where `status` says "will miss". After a restart it blames holders that have not heard of the plan. The tasks never count as stuck. Expected: the input is lost.
- Stop 3 of 5 witnesses, and submit a plan that is due in 20 s. The outlook says 2 of 2 on time, and both are late. After a holder's retirement it also says "may miss" for a task with 50 minutes to spare.
- The page of a task with several outputs does not say that all are withdrawn. A waiting task "was built on" its withdrawn input. A result that reads an edition has no note that its input was partial.
- An edition says "The full plan still runs" after that has ended. A dropped result says "replaced". The offline report says "clean" in large type above "5 wrong results accepted undetected".
