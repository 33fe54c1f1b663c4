# A program that joins paths can see the node's link

**Found by** a tester that is a model, with [a script](../../tests/bugs/joining-program-sees-link/README), which is expected to fail. It is a regression: 0.7.0 gives the right bytes.

**How it showed.** A script that reads `./$1` finds `[ -d proc ]` true, and `tar --atime-preserve -c .` packs `proc/thread-self`. Both results are accepted.

**Cause.** Such a program gets [a link in its working folder](link-in-working-folder.md). A try that lists it is found out by times of access. A `stat` leaves none, and `tar` puts them back.

**Not fixed.** No fix was tried. Times of change would catch `tar`, and only a try with held calls the test. The paths stay, since [the old bug](printing-program-cut-at-dot.md) took only a cut at a dot.
