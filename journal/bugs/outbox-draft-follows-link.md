# A link in an outbox made the node overwrite another file

**Found by.** A tester that is a model, on real nodes.

**How it showed.** An outbox held a link with the name of the route's draft. The node cut the file behind it to one byte, and made it readable by all.

**Cause.** The draft was written, and its mode set, by path. Both follow links, and a write also goes through a hard link.

**Fix.** The name is removed, the draft is made with `O_EXCL`, and its mode is set on the descriptor. The mode of a new outbox is set on a descriptor too, which is opened with `O_NOFOLLOW`.

**Where else I looked.** Inboxes were read with `O_NOFOLLOW` already, and removing or renaming follows no link. The spool and the spare files lie in the node's own data folder.

**Test.** `a_link_with_the_draft_s_name_leads_the_writer_to_no_other_file` in crates/mail/src/carriers/folder.rs failed before. The test beside it had faked a full disk with a link to `/dev/full`, and now passes that error in.

**Cost.** One more `unlink` for each letter.
