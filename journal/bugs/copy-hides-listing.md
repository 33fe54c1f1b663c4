# A copy of an input hid a listing of the working folder

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/copy-hides-listing/README) tells how it showed.

**Cause.** The folder's time of access tells of a listing. It was set to the time of all inputs, which `cp -a` put back.

**Fix.** It is set to a second earlier, which no input has.

**Test.** `habits::no_program_sees_the_link_or_gets_dots_for_walking_past_it`. It failed before, though at an earlier case.

**Cost.** A program that joins and sets the times of its working folder passes for one that lists it, and [gets dots](link-in-working-folder.md).
