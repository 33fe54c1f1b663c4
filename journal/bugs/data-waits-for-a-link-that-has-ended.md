# Data waited for a link that had ended

**Found by** the swarm, in seed 2301980115, and again in two of the first 30 seeds [with ballast](../decisions/ballast-in-the-swarm.md).

**How it showed.** A row of nodes had been linked for four hours. A fetched frame went two hops, and stopped at a rover that used to meet the far lander. It took no ballast, only a bound of 30 minutes.

**Cause.** A pack goes to a peer whose sum of mean waits is less. A mean is slow to forget a link that has ended, and the gaps of one that is back.

| Option | Verdict |
| --- | --- |
| Count a gap for at most 48 hours once its link is back | [Tried earlier](seeds-that-still-fail.md), and undone, since it broke a repair. It leaves waits of hours |
| Give a link no wait once it has been up for six hours | Built by another model, and it passed the old test. It changes the waits that repairs and leases go by too |
| **A second map, of the links that stand** | Built. It only adds ways for inputs and results, so no copy's duty moves differently |

**Fix.** A profile lists the peers that have been linked for 30 minutes. Among nodes that were heard of in the last 15, a peer that is fewer such hops from a destination counts as nearer: `Routes::leads`.
A result at first still waited three times the whole way's delay at each hop, which is hours in a row of nine. It now goes at once if the way that stands is the shorter.

**Tests.** `data_follows_a_row_that_stands_in_place_of_the_links_that_have_ended` and `a_fetch_takes_links_that_were_gone_for_days_and_are_back` failed before. The second now allows three hours, not three days.

**Cost.** Simulated on seed 515, `reference` and `thin` had the same tasks and deliveries on time. Payload rose by 0.1% and 0.0%, and metadata by 1.1% and 0.2%.

**What is left.** Profiles are written every three hours, so a new way can take four to be used. Data that drains, and repairs, still go by mean waits alone.
