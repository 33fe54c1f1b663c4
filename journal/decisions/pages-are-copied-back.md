# A lost page of the book is copied back

**The problem.** Each keeper wrote its own [page](book-of-names.md) when it deleted a pack, and nothing repaired one. So two wipes, a year apart, lost the fingerprints.
Other bytes were then taken under an old name with no flag, and a late duplicate could not be compared.

| Option | Why not, or why |
| --- | --- |
| Pages as a reserved dataset, as first designed | Not built. It would get repair for nothing. But the core makes no bytes, and listings, releases and the audit would all have to pass it over |
| Publish the lost packs' rolls | They stay in every ledger: 200,000 names for each sol of a lander |
| A new exchange between linked landers | Not built. It is the fastest, and does nothing where landers meet only through rovers or letters |
| **A question and an answer in the ledger, each replacing the last** | No new message, and a ledger holds at most one answer for each node that asks |

**The rule.** A mark keeps its two tokens, so the ledger already says who should have each page. Those are the pack's *scribes*. If one is retired, or has been missed for a `silence`, every lander and archive that knows
of the pack stands in. Beside the fleet's last one, so does the pack's maker, which spreads the book over the rovers. If that is no rover or is gone, [the first rover does](../bugs/known-last-lander-forgets-name.md). Once an hour a node compares its charge with its book.

- In a fleet with no lander or archive, the first two rovers that are not missing stand in. At first none did, which `rovers_replace_a_lost_scribe_once_no_lander_is_left` shows.
- Only scribes answer, and only once the pack has left them. Another node's page may have just some of the lines, and would end the search.
- A scribe writes a page even for a pack with no lines, such as one of logs. It would otherwise ask for that for good.
- A question lists all that is lacking, up to 512 runs, and moves on each hour beyond that. Packs that 0.4.0 released may have no page anywhere, and must not block the rest.

**Cost,** by arithmetic. An answer is about 32 kB, and there is at most one every 30 seconds: 1 kB a second on each link, for each node that asks. That is about a million names a sol over steady links,
five times what a lander of the reference fleet deletes. Where a rover has to carry it, it is one answer for each round trip, which is far too slow for a large book. A node also keeps the ids of its pages in memory, as ranges.

**What is left.**

- A second loss before the copying ends loses the rest, as with data. Nothing shows an operator how much is left to copy.
- In a fleet of over 128 nodes, the question travels only among landers, archives and the rovers around the asker.
- A page that is there counts as whole, unless it was [noted as partial](../bugs/partial-page-counts-as-whole.md).

**Tests.** All three failed before: `raw_fingerprints_outlive_the_wipe_of_every_holder_in_turn`, `they_also_outlive_the_end_of_one_lander_and_then_the_wipe_of_the_last` and
`a_late_duplicate_is_compared_though_every_other_node_was_wiped_in_turn`.

**On real nodes** the first version still lost all five names, when a rover and both landers were wiped 13 mission minutes apart. The surviving keeper did not answer, since it had not worked out its charge
since the deletion. A pack now joins the charge as it is deleted, and both landers then refused other bytes under all five.
