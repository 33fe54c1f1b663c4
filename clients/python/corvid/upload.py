"""A request's body, sent so that a repeat of the call sends the same bytes or raises."""

import contextlib
import hashlib
import io
import os
import select
import socket
import stat
from collections.abc import Iterator
from gzip import GzipFile
from http.client import HTTPResponse, IncompleteRead
from typing import BinaryIO, Self

from . import writers

CHUNK_BYTES = 1 << 18


class Upload:
    """Leaving it puts a file back at its position, or closes a stream that is spent."""

    def __init__(self, body: bytes | BinaryIO | None) -> None:
        self.headers: dict[str, str] = {}
        self.sent = 0
        # An error that is raised meanwhile is the source's, and not the connection's.
        self.is_reading = False
        self._file: BinaryIO
        if body is None or isinstance(body, bytes | bytearray | memoryview):
            data = bytes(body or b"")
            self._file = io.BytesIO(data)
            self.headers["Content-Length"] = str(len(data))
        elif getattr(body, "closed", False):
            # Not every closed stream raises: a download reads as empty.
            raise ValueError("the file is closed")
        else:
            self._file = body
        self._start = self._file.tell() if self._file.seekable() else None
        # A wrapper may give fewer bytes than its file has.
        is_plain = type(getattr(self._file, "raw", self._file)) is io.FileIO
        if is_plain and self._start is not None and (stamp := _stamp(self._file)):
            self.headers["corvid-least-size"] = str(max(stamp[0] - self._start, 0))

    def chunks(self, node: socket.socket) -> Iterator[bytes]:
        """A file's bytes as they were at one moment. Raises before their end if it changes.

        Times miss a write that is under way or goes through a mapping, so a file is
        read twice. That misses a writer which adds a little and pauses, so times count too.
        """
        stamp = _stamp(self._file)
        # A `GzipFile` says that it can seek, whatever it reads from.
        source = self._file.fileobj if isinstance(self._file, GzipFile) else self._file
        if self._start is None or stamp is None or not _can_seek(source):
            yield from self._read()
            return
        # Whoever passes a file that can write is its writer.
        if writers.is_read_only(self._file.fileno()):
            writers.await_finished([self._file.fileno()], 0)
        first, second = hashlib.sha256(), hashlib.sha256()
        answer = select.poll()
        answer.register(node, select.POLLIN)
        for chunk in self._read():
            if answer.poll(0):
                raise BrokenPipeError("the node has answered already")
            first.update(chunk)
        self._file.seek(self._start)
        self.sent = 0
        for chunk in self._read():
            second.update(chunk)
            yield chunk
        if first.digest() != second.digest() or _stamp(self._file) != stamp:
            raise ValueError("the file changed while it was read")

    def _read(self) -> Iterator[bytes]:
        while True:
            self.is_reading = True
            chunk = self._file.read(CHUNK_BYTES)
            if not isinstance(chunk, bytes):
                raise TypeError("the file must be binary, and its reads must block")
            # Asked for a number of bytes, a download that was cut short just ends.
            if not chunk and isinstance(self._file, HTTPResponse) and self._file.length:
                raise IncompleteRead(b"", self._file.length)
            self.is_reading = False
            if not chunk and self._start and not self.sent:
                raise ValueError("the file stands at its end; call seek(0) first")
            if not chunk:
                return
            self.sent += len(chunk)
            yield chunk

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if self._start is not None:
            # A `GzipFile` says that it can seek, also when it reads from a pipe.
            with contextlib.suppress(OSError):
                self._file.seek(self._start)
                return
        if failure and (self.sent or self.is_reading):
            self._file.close()


def _can_seek(file: object) -> bool:
    return hasattr(file, "seekable") and bool(file.seekable())


def _stamp(file: BinaryIO) -> tuple[int, int] | None:
    """The size of a file on a disk, and when it was last written."""
    try:
        descriptor = file.fileno()
    except (AttributeError, OSError):
        return None
    if hasattr(file, "flush"):
        file.flush()
    status = os.fstat(descriptor)
    is_file = stat.S_ISREG(status.st_mode)
    return (status.st_size, status.st_mtime_ns) if is_file else None
