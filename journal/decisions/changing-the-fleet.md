# Changing the fleet while it is partitioned

Adding a node or a kind meant copying `fleet.toml` to every node and restarting it. A rover that is out
of reach cannot be given a file, and refused a new rover that stood next to it. The options marked as
rejected were reasoned about, not built.

## What travels

The fleet file decides which programs run, so a node's key must not be enough to change it. `init`
signs it with the authority's key, whose certificate every node already has. The core carries such
files as opaque parts, keyed by their hash, and keeps them all. A single value in which the greatest
wins was rejected: the core cannot check a signature, so one bad file with a huge revision would have
blocked every later one.

Each charter is the whole fleet. Separate amendments that merge by union were rejected, because a
node's number is its place in the list, and two partitions cannot both append. The authority's folder
is the one place where numbers are given out. If it is copied, nodes still agree on one charter unless
both copies added a node. That case is refused loudly, and mended by retiring the number.

The signature is in comments inside the file. With a second file beside it, an operator who copied only
`fleet.toml`, as the manual said to, would have had it overwritten by an older charter.

## How it takes effect

A node rewrites its fleet file and starts again in the same process. Swapping the fleet under a running
node was rejected: roles, scopes, slots, drift, each peer's list of kinds and the diallers all derive
from it, and recovery is the path that the swarm already tests. The file is outside the store, so a
wiped disk keeps it.

A restart loses running tasks and the history of contacts, and a witness must catch up again. With
eight nodes in network namespaces and nearly empty stores, a node ran on a newcomer's charter 0.9 s
after the newcomer started, and had the new program after 1.9 s. Each restart took about 10 ms.

That run also showed a fault: after its restart, a node said that it had never heard of peers that it
had heard seconds before. Bounds on clocks were saved only with the periodic chores. A node now saves
them when it stops.

## Three things that the file alone would have broken

- **The newcomer.** It may be the only node that has the charter, and nobody would link with it. Each
  greeting now says how many nodes its sender knows, and a node beyond that hands over its charter.
- **Versions.** By hand, the file and the program arrive together. Over a link, version 2 of the file
  would have run version 1 of the program, and nothing would have flagged it. So the charter gives the
  hash of each program that `init` can read, and small ones travel too. For any other, the node notes
  the program's time of change, and leaves the kind to others until that moves.
- **Witnesses.** Landers come first in the standing panel, so a fourth lander would have changed it on
  the nodes that had heard. One plan given to both sides would have become two. Added nodes now come
  last.
