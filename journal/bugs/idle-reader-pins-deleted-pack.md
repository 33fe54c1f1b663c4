# An idle reader of one dataset kept all of a deleted pack on the disk

**Found by.** A model, as a lead with no script. A test of the store confirmed it.

**How it showed.** With a reader of 100 kB open, deleting its pack of 4.5 MB freed nothing. The node counts that room
as free, so a client that stops reading could hold up to 32 MB beyond `storage`.

**Cause.** Readers were counted for each pack, and its bytes were freed only when there were none.

**Fix.** Each reader keeps the places that it reads (`store/src/users.rs`), and the rest is freed at once. An arriving
transfer, which reads nothing, keeps none.

**Options that lost, and where else I looked.** Ending a download that stalls would break a client that reads slowly.
Counting the kept bytes against `storage` would stop a put from taking the room of a running task's inputs. So the
dataset that is being read still stays, uncounted, until its reader ends. Tasks and transfers use the same readers.

**Test.** `an_idle_reader_keeps_only_its_own_item_of_a_deleted_pack` in `store/tests/store/packs.rs`.

**Cost.** One small allocation for each read.
