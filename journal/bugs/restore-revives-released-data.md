# A restore revives released data

What was open here is closed by [births](../decisions/a-put-keeps-its-id.md).

Found by a tester, a model that attacked custody. **It is open.** A fix was designed, and not built.

**How it showed.** A rover was backed up while a dataset lay in an open pack. The dataset drained, and was released and deleted. After a restore it spread to both landers again.

**Cause.** A start gives each open pack a new id, because the old one may since have grown and travelled. A release covers packs by id.

**What would mend it.** The node would remember the old id. On finding that a release covers an item under that id, it would publish a release of that name for the new pack alone. A put of the same bytes after the
restore must then not count the new pack as unheard of.

**Why it was not built.** The audit takes a pack for released only if it was whole before the release, so it would report each such deletion as a loss. To excuse it by its contents would also excuse deleting a
file that is [put again](put-after-unheard-release.md), which is a real loss. The audit needs evidence of a pack's former id first. The bug costs only room, at most one pack for each priority, and a second release frees it.

There is a second risk, read in the code. `has_made_since` takes any pack of this start for later than those of earlier starts. So the renamed pack could displace a repeated put, and then be released.
