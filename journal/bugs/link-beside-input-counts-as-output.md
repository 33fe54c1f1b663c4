# A second name beside an input counted as output

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/link-beside-input-counts-as-output/README) tells how it showed.

**Cause.** [The earlier fix](linked-input-counts-as-output.md) knew inputs by their inodes only in the working folder.

**Fix.** So do the counts of files beside the inputs, and of open files without a name.

**Test.** `habits::an_input_under_another_name_or_none_is_no_output`, which failed before.

**Cost.** A new file that gets the inode of a removed input may be larger by that input's size.
