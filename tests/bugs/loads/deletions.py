"""Holds each node at every call that can destroy stored bytes, so that a checker sees the disks as they are just then.

The store makes those calls without the C library, so the kernel stops them: see seccomp_unotify(2).
As a program, this file puts the filter on itself, hands the listener over, and becomes the node.
"""

import ctypes
import fcntl
import os
import platform
import select
import socket
import struct
import sys
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path

# The number of seccomp, and those of unlinkat, ftruncate and fallocate.
SECCOMP, CALLS = {"x86_64": (317, [263, 77, 285]), "aarch64": (277, [35, 46, 47])}[platform.machine()]
RECEIVE, SEND, CONTINUE = 0xC0502100, 0xC0182101, 1


class Gate:
    """Lets one such call in a `bytes` folder through at a time, and calls `look` just before and just after it."""

    def __init__(self, folder: Path, lock: AbstractContextManager[object], look: Callable[[], None]) -> None:
        self.lock, self.look, self.address = lock, look, str(folder / "gate")
        self.door = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.door.bind(self.address)
        threading.Thread(target=self._serve, daemon=True).start()

    def command(self, *words: str | Path) -> list[str | Path]:
        return [sys.executable, __file__, self.address, *words]

    def _serve(self) -> None:
        poll = select.poll()
        poll.register(self.door, select.POLLIN)
        while True:
            for fd, events in poll.poll():
                if fd == self.door.fileno():
                    poll.register(socket.recv_fds(self.door, 1, 1)[1][0], select.POLLIN)
                elif events & select.POLLIN:
                    self._let_through(fd)
                else:
                    poll.unregister(fd)
                    os.close(fd)

    def _let_through(self, listener: int) -> None:
        notice = bytearray(80)
        try:
            fcntl.ioctl(listener, RECEIVE, notice)
        except OSError:
            return  # The node was killed meanwhile.
        number, thread, _, call, _, _, fd = struct.unpack_from("QIIiIQi", notice)

        def go_on() -> None:
            with suppress(OSError):
                fcntl.ioctl(listener, SEND, struct.pack("QqiI", number, 0, 0, CONTINUE))

        def is_in_call() -> bool:
            with suppress(OSError):
                state = Path(f"/proc/{thread}/syscall").read_text().split()[0]
                return state in (str(call), "running") and not select.select([listener], [], [], 0.0002)[0]
            return False

        path = ""
        with suppress(OSError):
            path = os.readlink(f"/proc/{thread}/fd/{fd}")
        if "bytes" not in Path(path).parts[-2:]:
            return go_on()
        with self.lock:
            self.look()
            go_on()
            while is_in_call():
                pass
            self.look()


def become(address: str, *command: str) -> None:
    load, if_equal, give = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), *((if_equal, len(CALLS) - i, 0, call) for i, call in enumerate(CALLS))]
    steps += [(give, 0, 0, 0x7FFF0000), (give, 0, 0, 0x7FC00000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc, no_new_privileges, set_filter, new_listener = ctypes.CDLL(None, use_errno=True), 38, 1, 8
    libc.prctl(no_new_privileges, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    listener = libc.syscall(SECCOMP, set_filter, new_listener, struct.pack("HP", len(steps), ctypes.addressof(code)))
    if listener < 0:
        sys.exit(f"seccomp: {os.strerror(ctypes.get_errno())}")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as door:
        door.connect(address)
        socket.send_fds(door, [b"."], [listener])
    os.execv(command[0], command)


if __name__ == "__main__":
    become(*sys.argv[1:])
