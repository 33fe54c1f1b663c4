# Where the time goes

## The questions that one machine leaves

The sol on 63 processes of one 32-core machine is within 0.2% of its simulation, but with a thousandth of the data, since the whole has to fit one disk.
Its nodes also share their processors, disk and network, so nothing tells how one node's machine spends its time.

1. Does the sol hold with as much data as separate disks can take, and how busy is each machine's processor, disk and network?
2. With the links always up and tasks a thousand times shorter, what limits 63 separate machines? On one machine the answer is its own cores.

The smallest set that answers both is one machine for each node, and one for the audit.
