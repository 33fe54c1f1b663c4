# A revision that makes a deleted input again also replaces that plan's accepted results of it, even by tasks that cannot run

**Open.** A model found it, and [its script](../../tests/bugs/own-remade-input-strands-accepted/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. The guard in `gone_of` covers only other plans' inputs. 0.5.0 does it too.
