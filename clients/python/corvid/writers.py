"""Telling a finished file from one that is still being written, as `corvid put` does.

Linux refuses a read lease while any process has the file open or mapped for writing. A
writer that opens it anew for each part shows only in its times. Neither a lease nor a
time says anything of a file that another machine may write, so that one is watched.
"""

import ctypes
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
# The file systems that only this kernel writes to. The command has the same list.
LOCAL = {
    *(b"ext2", b"ext3", b"ext4", b"xfs", b"btrfs", b"f2fs", b"zfs", b"bcachefs"),
    *(b"ubifs", b"jffs2", b"vfat", b"msdos", b"exfat", b"ntfs3"),
    *(b"tmpfs", b"devtmpfs", b"ramfs", b"rootfs", b"overlay"),
    *(b"squashfs", b"erofs", b"iso9660", b"proc", b"sysfs"),
}
# The most by which a time in whole seconds has been rounded down, as on FAT.
TICK_S = 2.0


def await_finished(files: Iterable[Path | int], rest_s: float) -> None:
    """Raises `ValueError` if one stays open for writing, or changes before it has had its
    rest. The caller must see to later changes. A descriptor must be open only for reading."""
    firsts = [(file, os.stat(file)) for file in files]
    began = time.monotonic()
    systems: dict[int, bytes | None] = {}
    for file, first in firsts:
        name = file if isinstance(file, Path) else "the file"
        is_file = stat.S_ISREG(first.st_mode)
        if not is_file and not stat.S_ISDIR(first.st_mode):
            continue
        if first.st_dev not in systems:
            systems[first.st_dev] = _system(file)
        system = systems[first.st_dev]
        # No writer can set the second time back.
        latest_ns = max(first.st_mtime_ns, first.st_ctime_ns)
        tick = 0 if latest_ns % 10**9 else TICK_S
        # Only Linux tells which files are another machine's.
        has_our_times = system in LOCAL or sys.platform != "linux"
        while True:
            watched = time.monotonic() - began
            age = time.time() - latest_ns / 1e9 if has_our_times else 0
            still = max(max(age, watched) - tick, 0)
            writer = _has_writer(file, system) if is_file else False
            if writer and watched >= REST_S:
                raise ValueError(
                    f"{name} is open for writing; put it once it is closed"
                )
            if not has_our_times and still >= BLIND_REST_S:
                _refresh(file)
            if not writer and _state(os.stat(file)) != _state(first):
                raise ValueError(f"{name} changed; put it once it is whole")
            if not writer and still >= (BLIND_REST_S if writer is None else rest_s):
                break
            time.sleep(0.05)


def is_read_only(descriptor: int) -> bool:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY


def _state(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _refresh(file: Path | int) -> None:
    """Linux may keep a share's sizes and times for longer than the watch lasts."""
    here, empty_path, force_sync, basic_stats = -100, 0x1000, 0x2000, 0x7FF
    place = (here, bytes(file)) if isinstance(file, Path) else (file, b"")
    answer = ctypes.create_string_buffer(256)
    ctypes.CDLL(None).statx(*place, empty_path | force_sync, basic_stats, answer)


def _has_writer(file: Path | int, system: bytes | None) -> bool | None:
    """`None` if the file is another user's, or may be another machine's."""
    if isinstance(file, Path):
        with file.open("rb") as opened:
            return _has_writer(opened.fileno(), system)
    if sys.platform != "linux" or system in REMOTE:
        return None
    try:
        # A writer that comes during the lease raises a signal, and the usual one is fatal.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except BlockingIOError:
        return True
    except OSError:
        return None
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    return False if system in LOCAL else None


def _system(file: Path | int) -> bytes | None:
    """The type of its file system. The device would not tell, on btrfs or an overlay."""
    if sys.platform != "linux":
        return None
    descriptor = os.open(file, os.O_PATH) if isinstance(file, Path) else os.dup(file)
    try:
        about = Path(f"/proc/self/fdinfo/{descriptor}").read_bytes().split()
        mount = about[about.index(b"mnt_id:") + 1]
        mounts = Path("/proc/self/mountinfo").read_bytes().splitlines()
    except (OSError, ValueError):
        return None
    finally:
        os.close(descriptor)
    rows = (it for it in map(bytes.split, mounts) if it[0] == mount)
    return next((it[it.index(b"-") + 1] for it in rows), None)
