# A `readable` mount that hangs holds a slot past the time limit

**Found by** a tester that is a model, on real nodes. [Its script](../../tests/bugs/hung-readable-holds-slot/README) tells how it showed.

**Cause.** The warden looks up those paths itself, and the node waited for it without end.

**Fix.** The node looks at the kind's paths on a thread of its own (`Reach`): one second into a run, and each second after its time limit or a cancel. If one takes 5 seconds, it kills the warden and leaves the kind to others.

**Test.** `a_kind_is_left_to_others_for_as_long_as_one_of_its_paths_does_not_answer`, which failed before.

**Cost.** A thread for a moment, in each run of over a second.

**Deeper mounts.** The warden of a kind with checkpoints lists every readable file, so a hung mount deep inside held it too. A model read that in the code. For such a kind the node now also looks at each mount under `readable` and `/usr`. The test's third case failed before.
