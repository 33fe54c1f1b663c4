# A survey kept no checkpoint, so it never ended on a rover that sleeps

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/survey-keeps-no-checkpoint/README) tells how it showed.

**Cause.** A try whose held call was interrupted goes on only to show what the program needs. It kept no checkpoints, and each morning began it anew.

**Fix.** It keeps them, marked as a survey's. A run that resumes one is a survey too. At its end the checkpoint is discarded, and the try that counts begins, whose checkpoints say that the survey is over.

**Wrong guess.** The plan was to end the survey at its first checkpoint. But the try that counts holds up no calls, so a later step that uses `/tmp` would be refused unseen, in both runs alike.

**Test.** `tries::a_survey_goes_on_after_a_shutdown_and_never_counts`, which got no checkpoint before.

**Cost.** Such a program still does its work twice in each run, as it does without shutdowns.
