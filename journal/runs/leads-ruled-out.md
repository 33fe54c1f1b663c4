# Leads that were ruled out

Developers that are models looked into these suspicions of [the testers](../../tests/bugs/LEADS.md). Those that were real have pages among the bugs.

| Lead | Why it is no bug | How that is known |
| --- | --- | --- |
| `fate` does not check a marked pack for `Hold::Verdict` | `is_wanted_after_all` does so for unswept marks | `a_marked_result_is_accepted_after_a_retry_that_the_full_keeper_had_not_heard_of` |
| A node without inodes tells its peers that it has room | It does, but the pack then goes to the next peer | `a_peer_that_has_no_inode_to_free_keeps_no_data_from_another`, on real nodes |
| After a start, a keeper stops following a distant maker's spent packs | Each lander on the way has the filed series, and `load_volumes` takes its maker again | One simulation of nine landers in a row, all restarted, with one keeper wiped |
| `is_hearing_out` knows only sessions, so a mark may overtake a pin by letter | It guards only swept marks. A node that signed the second sweep has every earlier hold, and a later pin is announced in its delta's first chapter | Read. Its uses in plans/presuming.rs and acceptance/selection.rs were not |
| `mark_deleted` refuses a deleted run for a short gather's reads | `digest_of_reads` gives none if the grounded run lacked an input of the stretch, and `own_reads` leaves out what the deleted run lacked | Read |
| A revived sibling gives other bytes under the accepted run's id | `as_job` stores no output of a closed task, and an open cell keeps all its runs for `next_run` | Read |
| A file with reordered `each` keys is a second plan | The two are rivals, so each name is accepted once | `a_file_with_reordered_keys_is_one_plan_and_its_orders_go_by_name` |
| `follow_orders` skips a filed repeat while its node recovers | The order arrives wherever the restart falls | `an_order_reaches_a_filed_repeat_that_its_giver_never_had_wherever_a_restart_falls` |
| An empty, gated input counts among those that an edition has | It is final, so the edition does not lack it | `an_edition_does_not_lack_an_empty_input_and_leaves_it_out_as_the_full_map_does` |
