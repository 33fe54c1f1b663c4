# pins-block-thin-link

**Found by** a tester that is a model (custody), on real nodes at a728b13.

**How it showed.** With 90,000 pins on a lander, contacts of 90 s at 250 kbit/s never carried anything again.

**Cause.** All of a node's pins were one shard with the names spelt out, which was sent whole at each change, and which
`Parcel::cut` took for 200 bytes. That made one message of 2.9 MB, with the tokens inside it.

**Fix.** A node's pins are pages of 1,024 names (`ledger/pins`), each a shard whose size the parcel counts. A name is filed by its
12-byte key, since nothing ever listed the names. An order goes on the page that already has the name, or else on the last.
The ledger keeps one index over the pages. A start cuts the old shard into pages.

Pages sort after the tokens, so token state goes first. But they then sorted after releases too, and a contact that was cut
between the two would have delivered a release without the pin that holds it back. So `send_facts` now puts releases last.

**Options that lost.**
- 256 shards by the name's hash need no index. But any large order touches all of them, so each order would send all pins
  again, and a shard would still grow without bound as names are unpinned.
- One shard for each order never changes, so it could be pulled like a plan's parts, behind everything else. But then a release
  can overtake its pins, and pinning and unpinning the same names grows the ledger for ever.

**What is left.** An unpinned name keeps its entry, of about 17 bytes on the wire, or an old pin could return from a node that was
away. A token that changes while pins are crossing waits for them: about 50 s for a node's full 100,000 at 250 kbit/s.

**Tests.** `many_pins_travel_in_short_messages_and_one_more_travels_without_them` and
`the_pins_of_format_1_4_are_kept_however_many_names_were_unpinned` in crates/core/tests/nodes/pins.rs.

**Cost.** A new shard, `PinPage`, in disk format 1.5 and wire version 5. Each node indexes every pin that it knows, which with
the page is less than the name took.
