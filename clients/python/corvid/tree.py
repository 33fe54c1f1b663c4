"""A folder as the one archive that `corvid put` makes of it, so both give one hash."""

import hashlib
import io
import os
import stat
import tarfile
from collections.abc import Callable, Iterator
from pathlib import Path, PurePosixPath
from typing import BinaryIO

from . import writers

BLOCK = 512
NAME_BYTES = 100
# From this size on, GNU tar writes a number in base 256.
OCTAL_LIMIT = 8**11


def pack(folder: Path, archive: BinaryIO) -> None:
    """Writes the folder as it was at one moment. Raises `ValueError` if it changes,
    or has a file that is open for writing."""
    first, second = hashlib.sha256(), hashlib.sha256()

    def write(chunk: bytes) -> None:
        second.update(chunk)
        archive.write(chunk)

    stamps = _stamps(folder)
    entries = (it for it in _walk(folder) if not it.is_symlink())
    writers.await_finished([folder, *entries], writers.REST_S)
    _pack(folder, first.update)
    _pack(folder, write)
    if first.digest() != second.digest() or _stamps(folder) != stamps:
        raise ValueError(f"{folder} changed while it was read")


def _stamps(folder: Path) -> list[tuple[int, int]]:
    return [(it.st_size, it.st_mtime_ns) for it in map(Path.lstat, _walk(folder))]


def _pack(folder: Path, write: Callable[[bytes], object]) -> None:
    """Raises `ValueError` for a link or a special file.

    `tarfile` writes checksums and the names of folders in another way, so it cannot serve.
    """
    for path in _walk(folder):
        name, status = os.fsencode(path.relative_to(folder).as_posix()), path.lstat()
        is_folder = stat.S_ISDIR(status.st_mode)
        if not is_folder and not stat.S_ISREG(status.st_mode):
            raise ValueError(f"{path} is a link or a special file")
        if len(name) > NAME_BYTES:
            write(_header(b"././@LongLink", b"L", 0o644, len(name) + 1))
            write(name + bytes(BLOCK - len(name) % BLOCK))
            name = _short(name)
        if is_folder:
            write(_header(name, b"5", 0o755, 0))
            continue
        write(_header(name, b"0", 0o644, status.st_size))
        with path.open("rb") as file:
            while chunk := file.read(1 << 18):
                write(chunk)
            if file.tell() != status.st_size:
                raise ValueError(f"{path} changed while it was read")
        write(bytes(-status.st_size % BLOCK))
    write(bytes(2 * BLOCK))


def _short(name: bytes) -> bytes:
    """What the command leaves of a long name in the header. It is hashed, though never read.

    That is as much as is UTF-8, written over the leading folders that fit.
    """
    start = name[:NAME_BYTES]
    try:
        start.decode()
    except UnicodeDecodeError as error:
        start = start[: error.start]
    if not start:
        return b"_"
    start = start.removesuffix(b"/.") + b"\0"
    folders = name[: name.rfind(b"/", 0, NAME_BYTES + 1) + 1]
    return (start + folders[len(start) :])[:NAME_BYTES]


def _walk(folder: Path) -> Iterator[Path]:
    for path in sorted(folder.iterdir(), key=os.fsencode):
        yield path
        if path.is_dir() and not path.is_symlink():
            yield from _walk(path)


def _header(name: bytes, kind: bytes, mode: int, size: int) -> bytes:
    length = b"%011o\0" % size if size < OCTAL_LIMIT else b"\x80" + size.to_bytes(11)
    ids = b"%07o\0" * 3 % (mode, 0, 0)
    head = name.ljust(NAME_BYTES, b"\0") + ids + length + b"%011o\0" % 0
    tail = kind + bytes(NAME_BYTES) + b"ustar  \0"
    checksum = b"%07o\0" % sum(head + b" " * 8 + tail)
    return (head + checksum + tail).ljust(BLOCK, b"\0")


def extract(archive: bytes, path: str) -> bytes:
    """One file of a folder's archive."""
    with tarfile.open(
        fileobj=io.BytesIO(archive), mode="r:", encoding="utf-8"
    ) as folder:
        for member in folder:
            is_named = PurePosixPath(member.name) == PurePosixPath(path)
            if is_named and (file := folder.extractfile(member)):
                return file.read()
    raise FileNotFoundError(f"the folder has no file {path!r}")
