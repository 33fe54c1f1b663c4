# A bound with slots and link volumes

The ceiling takes slots and links as free, so in `overload` and `tactical` it is far above what any scheduler can
do, and a shortfall from it says little. `tools/roofline.py` is a linear program that counts both.

`corvid ceiling --workload` reduces the scenario, so that the formats are parsed in one place. The program is in
Python because a sol has tens of thousands of variables for each class of tasks, which takes a solver such as
HiGHS, and a rover's build should not need one.

Each task carries its part of an input that several read. Moving the input once for some of them costs at least
that much, so this is a true bound, and it needs one commodity for each class and not for each set of readers.

It was compared with a separate program, which is not in this repository, that does model sets of readers
and settles more on a finer clock. On the same three sols (seed 1), this one is looser:

| sol | ceiling | this bound | the separate one | looser by | processor time |
| --- | --: | --: | --: | --: | --: |
| `thin` | 165,901 | 164,798 | 163,763 | 0.6% | 33 s |
| `overload` | 165,901 | 155,637 | 153,967 | 1.1% | 35 s |
| `tactical` | 130,968 | 117,178 | 113,725 | 3.0% | 65 s |

So a share of this bound is lower than the same run's share of the other. Those sols also came from another
generator of the same shapes, and `corvid gen --regime` gives other counts for the same seed.

## The results that a task reads

Earth's hazard maps had a bound equal to their ceiling, for two reasons. Meshes fall into classes by the size of their share of a frame, and a class of maps
needed the *least* that any map takes of each, which was none. And a need had no time, so a map could take a pass that ended before its meshes were made.

Classes that differ only in that size now form a family, and a need is of the family. What a task reads travels to it along the contacts, at no cost in volume:
charging it would be wrong where the copy that goes home serves the reader too. A `gather` needs those of its inputs that can ever be made.

The bound on Earth went from the ceiling to 11,157 of 11,169 maps in seed 9101, and to 11,237 of 11,711 in 9102. It is still loose where a frame must move: each of its readers pays only a share.
