# A task that named many files of a folder read it once for each

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/files-of-folder-read-it-each-time/README) tells how it showed.

**Cause.** Each file was an input of its own, for which the whole archive was sent. The check for optional files read it once more for each.

**Fix.** A folder is sent with its first file, and the warden takes all the others from that reading. The check takes one reading too.

**Test.** `names::the_files_of_one_folder_come_from_one_reading` in crates/runner/tests/tasks counts the readings. It failed with the fix taken out.

**Cost.** None was seen.
