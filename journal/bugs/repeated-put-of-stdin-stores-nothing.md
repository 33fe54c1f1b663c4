# A repeated `put -` bound the name to no bytes

**Found by.** A tester that is a model, on real nodes.

**How it showed.** With the node down, `retry corvid put raw/frame - < frame` exited 4, 4 and 0, and saved 0 of
500,000 bytes.

**Cause.** The command read its input before it had a connection, and the tries shared one file position.

**Fix.** A redirected file is read with `pread`, so its position never moves. A pipe, on standard input or by
its path, is not read until the node has answered `health`. If the node is lost between then and the put's
answer, the exit code is 1 and not 4.

**Options that lost, and where else I looked.** Seeking back after a failure does not cover a command that is
killed, or one that fails later in `--wait`. Spooling a pipe does not help, since the next try is another
process. That process cannot tell that its pipe is spent, so a script that repeats after exit 1 on the same pipe
can still put the rest.

**Test.** `scripts::a_repeated_put_of_standard_input_stores_all_of_it_or_is_not_invited`.

**Cost.** One more call for a put from a pipe. A put no longer consumes a redirected file.
