# A pin is not met over two hops by letter

**Open.** In seed 3002700015 a dataset is pinned on a relay that lies two hops of 24 minutes from every copy. All nodes have room, and the profiles show the right way. In 96 hours the data never gets as far as the rover between them.

The fleet's `silence` is 3 hours. With 12 hours the same case passes.

The suspect is `has_stopped_asking` in the policy's `hauling/worth`. It relays nothing towards a node that is unheard of for an eighth of the `silence`, here 1,350 s, and one holder's news of the relay was 3,156 s old.
That is not proven: a scripted chain of the same two hops, with no faults, meets its pin in the least possible time even with a `silence` of one hour.
