# Witnesses accepted a rival of a plan whose file they lacked

**Found by** a tester that is a model, on real nodes. They had its header and accepted tokens, and accepted the other plan of the same file. [Its report](../../tests/bugs/unread-rival-accepted-too/README) has the details.

**Cause.** Only a term's base held votes back beside an unread plan, and a base leaves out the plans that are filed.

**Fix.** `Rivalry::unread_rival` also looks at the tokens of every plan whose definition is missing. A filed plan has no open vote, so an acceptance is all that the base can leave out. Headers are noted before any other change of the same message is acted on.
This only withholds votes and counts, which are tried again when the definition comes. It rests on terms never getting ahead of headers and tokens.

**Test.** The script, and `no_vote_is_cast_beside_an_accepted_plan_until_it_is_known_to_be_of_another_file` in crates/core/tests/nodes/standing/rivals/unread.rs.

**Cost.** A plan waits for the file of an accepted one with its name, witnesses and number of tasks. `why` says so.
