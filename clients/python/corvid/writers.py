"""Telling a finished file from one that is still being written, as `corvid put` does.

Linux refuses a read lease while any process has the file open or mapped for writing. A
writer that opens it anew for each part shows only in its times.
"""

import os
import signal
import stat
import sys
import time
from collections.abc import Iterable
from pathlib import Path

if sys.platform != "win32":
    import fcntl

# How long a writer is waited for, and how long what is in a folder must have stood still.
REST_S = 2.0
# How long a file must have stood still if the kernel does not tell of its writers.
BLIND_REST_S = 10.0
# These refuse a lease that their server has not delegated, with or without a writer.
REMOTE = {b"nfs", b"nfs4", b"cifs", b"smb3"}


def await_finished(files: Iterable[Path | int], rest_s: float) -> None:
    """Raises `ValueError` if one stays open for writing. The caller must see to it that
    none changes meanwhile. A descriptor must be open only for reading."""
    began = time.monotonic()
    for file in files:
        while True:
            status, watched = os.stat(file), time.monotonic() - began
            writer = _has_writer(file) if stat.S_ISREG(status.st_mode) else False
            still = max(time.time() - status.st_mtime, watched)
            if writer and watched >= REST_S:
                name = file if isinstance(file, Path) else "the file"
                raise ValueError(
                    f"{name} is open for writing; put it once it is closed"
                )
            if not writer and still >= (BLIND_REST_S if writer is None else rest_s):
                break
            time.sleep(0.05)


def is_read_only(descriptor: int) -> bool:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY


def _has_writer(file: Path | int) -> bool | None:
    """`None` if the file is another user's or another machine's."""
    if isinstance(file, Path):
        with file.open("rb") as opened:
            return _has_writer(opened.fileno())
    if sys.platform != "linux":
        return None
    try:
        # A writer that comes during the lease raises a signal, and the usual one is fatal.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except BlockingIOError:
        return None if _is_remote(os.fstat(file).st_dev) else True
    except OSError:
        return None
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    return False


def _is_remote(device: int) -> bool:
    number = b"%d:%d" % (os.major(device), os.minor(device))
    mounts = map(bytes.split, Path("/proc/self/mountinfo").read_bytes().splitlines())
    return any(it[2] == number and it[it.index(b"-") + 1] in REMOTE for it in mounts)
