# Loops and stalls of full nodes

## A lander shed its tokens at every start

In seed 3002000112 a lander seemed to take the same copy token for hours. Most of those notices were only replays, since it restarted every few minutes. But the token's number did reach 1,536.

A start has to judge its released packs again before their room counts as free. For those seconds the lander told of no room, which asks peers to relieve it.
A rover took tokens, and then both landers took them back. Now a lander or archive tells of at least one byte until it has first judged them all.

The first fix did that only while the *search* for released packs lasted. The test still failed: the search ends in the first step, and each pack is then too new to be judged until the next turn.
Over five restarts the tokens' numbers went from 128 to 384 and more, and now stay.

## Packs in transit drove each other out

In seed 3002000149 pinned packs had to cross a lander with room for two, and each hop by letter took hours. They came as cache, so each one evicted an earlier one that had yet to go on.
One lasted 21 seconds.

Raw data that comes as cache is now put off if it fits only in place of copies that another node has asked for. A copy counts for one `silence`, so a node that asks and goes away blocks nothing for good.
Results, guests and the node's own data still displace it.

With a carrier of 100 MB between a quick and a slow link, 1 of 8 packs arrived in four hours. Now all do. The slow link needs 171 minutes for them.

## Partial packs kept results from their home

In seed 2000000051 a lander with 60 MB of room refused a result of 3 MB for 93 hours. A home leaves a gap beside the results that it announces, and asks first whether it could free that.
The answer left out partial packs that nobody was sending, though making room does delete those. It now counts them.

Beside a partial pack of 160 MB on a disk of 200 MB, 5 of 20 results came home in five minutes. Now all do.

## Seen and not traced

In seed 3002000149, while the way to the landers was full, rovers that all had a pack passed its token round every ten minutes or so. Its number reached 467 in 65 hours. It [still happens](copy-tokens-go-round.md).
