# A TOML plan with long lists killed the node that read it

**Found by** a tester that is a model, with [a script](../../tests/bugs/long-lists-in-plan-fill-memory/README).

**Cause.** A plan went to the parser in pieces of 256 blocks, however long those were, and the parser takes twenty times their size.

**Fix.** A piece also ends after 100,000 tokens, which the lexer that finds the cuts counts anyway. Pieces with longer blocks are parsed one at a time, and a block of over 3,000,000 tokens is refused with its line.

**Test.** `long_lists_are_parsed_a_few_at_a_time_and_one_that_is_too_long_is_refused` in crates/formats/src/plan/pieces.rs.

**Cost.** The limit is new. Such a block can still be written as JSON.
