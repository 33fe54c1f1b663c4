# A delivery to 950 rovers froze its lander

**Found by** a tester that is a model, with [a script](../../tests/bugs/delivery-to-many-freezes-node/README).

**How it showed.** With a forecast, 200 such results stopped the node's thread for 20 CPU seconds at a time.

**Cause.** A pack was weighed by every node that awaited it, each with a search of the forecast. The last 128 searches were kept, and all dropped for the 129th. So beyond that, none was ever used twice.

**Fix.** A pack is weighed by the peer and by 64 of the others that are not silent, which take turns every 30 minutes. One draw of the futures searches for 128 destinations at most, and any further one goes by mean waits.
A larger cache would only have moved the limit, and evicting the oldest does no better when the destinations come in a cycle.

**Test.** CI runs the script, which fails without the fix.

**Cost.** Beyond 128 destinations, a relay is chosen without the forecast. That was not measured.
