# clash-unflagged-after-fleet-grows

**Found by** a tester that is a model, on real nodes.

**How it showed.** A fleet of two landers got a second basin. A new rover put other bytes under a name that the old landers had stowed. Nothing was flagged, and `get` gave either.

**Cause.** Stems are made only in a fleet of over three landers and archives, and a start reviewed only the packs in memory. So what was stowed before the fleet grew had no stem. Nor had what was released before.

**Fix.** In such a fleet every start goes through the index of stowed names, 5,000 a second, and through the remains of released packs. It reviews each pack of raw data that has no roll, and has a name that
lacks a stem or shares one. That also mends fleets that grew under 0.3.0.

**Options that lost.** A record that says whether the last start compared: it is more state, and must be right after a restore and after a restart halfway.

**Tests.** crates/core/tests/nodes/names/growth.rs has one for each case. Both failed before.

**Cost.** A read of the index after each start, in the background: by arithmetic, half an hour for ten million names. A clash can stay unflagged for that long after the fleet has grown, or longer if the node keeps restarting.
