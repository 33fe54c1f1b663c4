# A task that a revision took along did not reach its plan's home

A tester that is a model revised a rover's plan on a lander, and then the plan that it reads. The new result never came to the rover.

**Cause.** A follower was delivered only to the first home of its plan. Since 2867251a a revision has several, and a lander comes first.

**Fix.** It is delivered to every home that is not retired.

**Test.** `a_follower_is_delivered_to_every_home_of_its_plan` failed without the fix. The script is tests/bugs/follower-misses-its-plans-home.

**Cost.** One more copy for each further home.
