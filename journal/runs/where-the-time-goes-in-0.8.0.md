# Where the time goes in 0.8.0

## The questions

1. Does the whole sol of real scripts pass its audit on a machine where nothing else runs? [Its three earlier runs](../decisions/rehearsing-real-programs.md#the-first-try-at-full-size) had late agreements, and a busy host was only suspected.
   It needs 32 idle cores for half an hour, and the developers' machine is never idle that long. The smallest set that answers it is one borrowed machine of 32 cores.
