# A second `get` was blocked by the first one's file

**Found by.** A tester that is a model, on real nodes.

**How it showed.** Once `site/0` and `mesh/0` existed, a `get` into the same folder could never write `site/0`,
and wrote `mesh/0` into its old copy of the dataset `mesh`.

**Cause.** The datasets moved to `NAME.result`, and their earlier copies stayed at `NAME`.

**Fix.** Such datasets are written first. Once `NAME.result` is durable, `NAME` is removed if it holds the very
same.

**Options that lost, and where else I looked.** Renaming `NAME` needs the dataset's files to compare with
anyway. A copy that was edited stays. So does one that this command does not list, such as another plan's, or
cannot yet read: a file is then an error, and a folder is written into.

**Test.** `writing::a_dataset_makes_way_when_its_name_becomes_a_folder_of_others`.

**Cost.** Where a folder dataset has made way, each later `get` hashes the folder of results at its old path.
