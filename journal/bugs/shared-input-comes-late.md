# A rover had its tokens, but not their shared input

**Found by** a model that read why the demo fetched its library by hand.

**How it showed.** A rover was cut off after a long contact, took its pictures, and could run none of their tasks.

**Cause.** A node asked for a task's other inputs only once it had the lead input. An input is spread unasked only if 64 tasks share it, and was fetched
ahead only for a plan that had yet to begin.

**Fix.** That fetching now also covers tasks that wait for their lead inputs. It looks at a node's first 64 tasks in each of 32 plans, and leaves out plans
that are older than twice their deadlines.

Bytes still follow tokens by a round trip, and no rule can bring them over a link that is cut sooner. So the demo asks for nothing, but waits until each
rover has fetched the library by itself before it cuts one off.

**Test.** `a_rover_fetches_what_its_tasks_share_before_it_has_their_lead_inputs` in crates/core/tests/nodes/fetches.rs, which failed before.

**Cost.** Simulated with one program, with the rule off and on, before it had the limit of 32 plans:

| `corvid gen` | Tasks on time, off | On | Payload, off | On |
| --- | --: | --: | --: | --: |
| `--rovers 20 --sols 1 --groups 40 --grain 5` | 12,871 | 12,871 | 613.5 GB | 613.5 GB |
| `--rovers 12 --groups 3 --grain 60 --shared-size 2GB --eviction-storm`, seeds 1 to 7 together | 7,057 | 7,032 | 6,773 GB | 6,984 GB |

The first is also unchanged in the regimes `thin` and `tactical`. The second was chosen to hurt, with large libraries on full disks. Its seeds changed by
-55, -9, -22, -49, +1, -11 and +120 tasks, so a small loss there is likely.
