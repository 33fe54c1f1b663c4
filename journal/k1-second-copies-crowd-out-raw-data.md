# Second copies crowd out new raw data (K1)

Seen in [simulated thirty-sol runs](fifty-machines.md#thirty-sols-with-a-lander-lost). **It is open.** No change was tried, and those runs were not repeated.

**A small case.** Two rovers of 1 GB meet no lander, and each takes 800 MB. Apart they take it all. Linked, they save each other's data, and later refuse new data. That takes under a second to simulate:
`keeping::known_issues::a_team_takes_all_the_raw_data_that_one_copy_would_fit`, with `rovers_that_meet_nobody_take_all_that_their_disks_hold` as its control.

**Why no rule ends it.** Promise 2 forbids deleting a second copy until a third node has the data. Take any node that makes one, and let the cut last until one copy of everything would just fill the disks. It then refuses
data that one copy would have fitted. At the time of the copy, it could not tell that cut from a short one. So only a team that never saves anything refuses nothing, and a cut-off pair is promised that it can save.

**What could lessen it.** Guests now stop where two days of a rover's own data are left free. Stopping them sooner, once the backlog is more than a long cut explains, would put off the first refusal and leave data unsaved for
longer. For a rover of 64 GB that makes 8 GB a day, stopping at half the disk would hold about 48 GB of distinct data, against 42 now and 64 with no second copies. That is arithmetic, and was not measured.
