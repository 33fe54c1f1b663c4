# A fleet of three nodes missed a name that was put twice

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/three-nodes-miss-stranded-clash/README) shows it.

**Cause.** Such a fleet gave no stems, since any two pairs of keepers share a node. But an unsaved pack has no pair.

**Fix.** It gives stems to packs that are stranded on a rover or have one live keeper. In any fleet, a pack whose only lander is silent now counts as stranded.

**Test.** The script, and `so_is_data_whose_only_lander_has_gone_silent`.

**Cost.** More stems after a cut that outlasts the `silence`.
