# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| An order for the repeats of a standing plan counts every task that it names, in its answer and in `status`, even those that it left as they were. | Read in `order_repeats`. One record covers all those repeats, made or not, so it has no place for a count of each. |
