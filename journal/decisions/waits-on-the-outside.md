# Every wait on something outside the node has an end

**How it was known.** Model testers showed two cases on real nodes. A firewall forgot the idle payload connection, and
nothing was saved for 25 minutes while `nodes` said `linked`. A silent name server made a put of 7 bytes take 140 s,
because look-ups filled the pool of threads that does the fsyncs. Then each place where a node resolves, connects, reads or
writes was read for the same fault.

| Wait | Before | Now |
| --- | --- | --- |
| Announced payload | No end | Keepalives, and the session ends after three times the patience for messages |
| Look-up of a peer or radio | On the disk's threads, with a new one queued every few seconds | One at a time for each name, on its own thread; the last addresses stay in use |
| A name with several addresses | In turn, so a silent first one hid the rest | All at once |
| Connecting to a radio | The kernel's two minutes, and only the first failure was ever logged | The handshake's limit, and a line each minute |
| The log | A full pipe blocked whichever thread logged | A thread of its own, with 4,096 lines; more are dropped |
| Handshakes, messages, API clients | Had limits | Unchanged |

## The payload's deadline

Keepalives alone mend the firewall, but not a relay that ends TCP at each side and then sticks. Heartbeats inside the payload
stream would change what the emulator counts as payload. So the reader's own wait is watched: it reads only what was announced.

A plain deadline would jam thin links. Messages go first, and 16 MB of them take nine minutes at 250 kbit/s. So a beat in which
messages came at the slowest link's rate does not count. With scaled data one TLS record stands for up to 1 MB, and a cut loses
it, so the deadline follows the record's worth. Both were found by reading, and not measured.

The first version waited for bytes that TLS had decrypted. A model tester let seven rovers share 9.6 kbit/s. Each record of 16 kB
then took 95 s, so every session ended at 72 s and began that record again: five of seven puts of 20 kB were unsaved after 400 s,
where 0.4.0 saved all in 122 s. More slack would only have moved the edge. Now any byte on the socket counts.

## Two machines with one identity

A new `life` in a greeting looks like a restart. But a life that was replaced never calls again, unless it is on another
machine. Refusing it was rejected: the node cannot tell which is the real one, and both may hold the only copy of something.

## Not done

- A radio that keeps its connection and makes no offers looks like one with no carrier. Its protocol has no heartbeat.
- Program files are looked at on the runtime's threads before each run. On a network mount that hangs, that stops the node's links.
