# A large redo froze the home of a standing plan

**Found by** a tester that is a model, on real nodes, in the change that [chose the latest input in one place](../decisions/which-input-is-the-latest.md). No release had it. [Its report](../../tests/bugs/redo-freezes-home-of-repeats/README) has the details.

**Cause.** A redo's task is no fitter than those that it is built on, and a mosaic is built on 200,000. Each of 48 coming repeats judged them all again, in one step, and so did each new round. Each also asked the directory what every name of the redo stands for.

**Fix.** With no revision and nothing taken back, every redo is fit, and none is judged. Otherwise all the repeats of one step share their verdicts, in all standing plans, and inputs are compared only if there is a revision. The directory is asked only about names that end in an input of the repeat.

**A wrong guess.** The verdicts seemed to be all of it, but with them shared the script still showed 31 CPU seconds.

**Test.** The script. In test builds the longest silence fell from over 84 CPU seconds to 2, and was 3 after a cancel of one task of the redo (one run each).

**Cost.** Beside a revision or an order, a step that makes or renews repeats still judges the redo once, and again wherever neighbouring repeats depend on different revisions. Verdicts that outlast the step would spare that, but hold a name for each task of the redo for good.
