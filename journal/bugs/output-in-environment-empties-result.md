# `{output}` in a kind's environment gave an empty accepted result

**Found by** a tester that is a model, [on real nodes](../../tests/bugs/output-in-environment-empties-result/README).

**How it showed.** With `environment = { OUT = "{output}" }`, a script wrote a scratch file of that name, and a result of no bytes was accepted.

**Cause.** Only `{bundle}` is filled in there, and `init` looked for misplaced words only in `command`.

**Fix.** `init` refuses `{output}`, `{checkpoint}`, `{inputs}` and `{args}` in `environment`.

**Options that lost.** Filling them in. One version of a kind would give other bytes after an upgrade.

**Test.** `a_placeholder_that_would_stay_in_the_environment_is_refused_in_a_new_file_only` in crates/formats/tests/as_written.rs failed without the fix. The tester's script and its control pass.

**A second fix.** A fleet that already had such a kind went on accepting empty results. Now no node runs a kind that has `{output}` in `environment` and not in `command`, and `why` gives the cure.
`a_kind_that_has_its_output_only_in_a_variable_does_not_run` in crates/daemon/src/programs.rs failed without that.

**Cost.** Such a kind's tasks wait until the fleet file is mended, even if its program meant the word as plain text. Results that were accepted before stay, and need a `redo`.

**A third fix.** A tester saw the same with `{inputs}`. The bar now covers that and `{args}`. It leaves out `{checkpoint}`, since a run without one only starts afresh.
