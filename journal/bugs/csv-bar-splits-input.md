# A CSV plan split a name at a vertical bar

Found by a tester, a model that tried plan files as people save them.

**How it showed.** A task with the input `vis|nir` read the datasets `vis` and `nir`.

**Cause.** `sheet::task` took the bar for a separator, which the manual never said.

**Fix.** It separates by the manual's spaces, commas and semicolons. No other parser splits at a bar.

**Cost.** A file that used the bar as a separator must be rewritten. The changelog says so.

**Test.** `as_written::a_bar_is_part_of_a_name`.
