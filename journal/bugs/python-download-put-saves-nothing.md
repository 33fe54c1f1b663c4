# python-download-put-saves-nothing

**Found by** a tester that is a model, on real nodes, as was python-pipe-path-put-truncates.

**How it showed.** A script repeated `put(name, urlopen(url))` after the node died, and the name was bound to 0 bytes. With the `Path` of a pipe, it
was bound to the second half.

**Cause.** The client closes a spent stream so that the next read raises, but a closed `HTTPResponse` reads as empty. A `Path` is opened anew for
each call, so closing guards nothing.

**Fix.** `put` refuses a stream that is closed, and a `Path` that is neither a file nor a folder.

**Test.** In `clients/python/test_faults.py`: `test_a_stream_that_reads_as_empty_once_closed_is_spent_too`, `test_the_path_of_a_pipe_is_refused`.

**Cost.** A script that gave the `Path` of a pipe must open it and pass the stream.
