"""Large datasets and mass events on real nodes, and a disk whose speed can be set."""

import atexit
import ctypes
import errno
import hashlib
import http.client
import json
import mmap
import os
import signal
import struct
import subprocess
import time
import urllib.parse

import lib
from custody_lib import need
from limits_kit import CONTROL, Plain, Wired  # noqa: F401

MB = 1_000_000
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def sh(*args):
    done = subprocess.run([str(it) for it in args], check=False, capture_output=True, text=True)
    need(done.returncode == 0, f"{args[0]}: {done.stderr}")
    return done.stdout.strip()


def _serve(device, image, size, rate):
    """One file, whose reads and writes take turns at `rate` bytes a second. Each is answered in order."""
    free_at = 0.0

    def spend(count):
        nonlocal free_at
        if speed := struct.unpack_from("d", rate)[0]:
            free_at = max(free_at, time.monotonic() - 0.05) + count / speed
            time.sleep(max(0, free_at - time.monotonic()))

    def answer(code, body):
        if code == 26:  # INIT, with large requests
            return struct.pack("<4I2H2I2H8I", 7, 31, 0, 1 << 5 | 1 << 22, 0, 0, 1 << 20, 1, 256, 0, *[0] * 8)
        if code in (3, 4):  # GETATTR, SETATTR
            return struct.pack("<Q2I6Q10I", 9999, 0, 0, 1, size, size // 512, *[0] * 6, 0o100600, 1, 0, 0, 0, 4096, 0)
        if code == 14:  # OPEN, with no cache
            return struct.pack("<Q2I", 0, 1, 0)
        if code in (15, 16):  # READ, WRITE
            _, offset, count = struct.unpack_from("<2QI", body)
            spend(count)
            return (
                os.pread(image, count, offset)
                if code == 15
                else struct.pack("<2I", os.pwrite(image, body[40:], offset), 0)
            )
        if code == 17:  # STATFS
            return struct.pack("<5Q10I", *[0] * 5, 4096, 255, 4096, *[0] * 7)
        if code in (18, 20, 25):  # RELEASE, FSYNC, FLUSH
            return b""
        raise OSError(errno.ENOSYS, "")

    buffer = bytearray(2 << 20)
    while True:
        request = memoryview(buffer)[: os.readv(device, [buffer])]
        _, code, unique = struct.unpack_from("<2IQ", request)
        if code not in (2, 36, 42):
            try:
                error, reply = 0, answer(code, request[40:])
            except OSError as failure:
                error, reply = -failure.errno, b""
            os.writev(device, [struct.pack("<IiQ", 16 + len(reply), error, unique), reply])


class Disk:
    """Ext4 in a loop device at a node's `data`. With `can_slow`, the device lies on a FUSE file that this script serves.
    It needs root, and mounts of the case's own."""

    def __init__(self, fleet, node, megabytes, can_slow=False):
        self.point, image = fleet.data(node), fleet.dir / f"{node}.img"
        self.point.mkdir(exist_ok=True)
        sh("truncate", "-s", megabytes * MB // 4096 * 4096, image)
        sh("mkfs.ext4", "-q", "-m0", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        self._rate, backing = mmap.mmap(-1, 8), image
        if can_slow:
            backing, libc = lib.write(fleet.dir / f"{node}.slow", ""), ctypes.CDLL(None, use_errno=True)
            device = os.open("/dev/fuse", os.O_RDWR)
            if libc.mount(b"slow", bytes(backing), b"fuse", 0, b"fd=%d,rootmode=100600,user_id=0,group_id=0" % device):
                lib.broken(f"mount: {os.strerror(ctypes.get_errno())}")
            if not (child := os.fork()):
                try:
                    os.setsid()
                    _serve(device, os.open(image, os.O_RDWR), image.stat().st_size, self._rate)
                finally:
                    os._exit(0)
            os.close(device)
            atexit.register(lambda: (libc.umount2(bytes(backing), 2), os.kill(child, signal.SIGKILL)))
        loop = sh("losetup", "--find", "--show", "--direct-io=on", backing)
        atexit.register(subprocess.run, ["losetup", "-d", loop])
        sh("mount", loop, self.point)
        atexit.register(
            lambda: (self.set_speed(0), fleet.close(), subprocess.run(["umount", "-l", self.point], check=False))
        )

    def set_speed(self, bytes_a_second):
        """0 lifts the limit."""
        struct.pack_into("d", self._rate, 0, bytes_a_second)

    def forget(self):
        """The kernel drops the packs' files from its cache, as after a reboot or some hours of other work."""
        for path in self.point.glob("bytes/*"):
            try:
                with open(path, "rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except OSError:
                pass


def stored_bytes(fleet, node):
    total = 0
    for path in (fleet.data(node) / "bytes").iterdir():
        try:
            total += path.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return total


def _open(fleet, node, timeout):
    headers = {"Authorization": "Bearer " + (fleet.home(node) / "credential").read_text().strip()}
    return http.client.HTTPConnection("127.0.0.1", fleet.api_port[node], timeout=timeout), headers


def put_large(fleet, node, name, megabytes, timeout=300):
    """Puts bytes that follow from the name. Gives their SHA-1, or None with a refusal."""
    block, digest = hashlib.shake_128(name.encode()).digest(MB - 8), hashlib.sha1()

    def parts():
        for number in range(megabytes):
            digest.update(part := struct.pack("<Q", number) + block)
            yield part

    connection, headers = _open(fleet, node, timeout)
    try:
        connection.request(
            "PUT",
            "/v1/data?" + urllib.parse.urlencode({"name": name}),
            parts(),
            {**headers, "Content-Length": megabytes * MB},
        )
        answer = connection.getresponse()
        if answer.status == 200:
            return digest.hexdigest()
        say(f"put of {name} on {node}:", answer.status, answer.read()[:200])
    except (OSError, http.client.HTTPException) as error:
        say(f"put of {name} on {node}:", repr(error))
    finally:
        connection.close()


def read_large(fleet, node, name, timeout=300):
    """The SHA-1 of a whole answer, or None."""
    connection, headers = _open(fleet, node, timeout)
    try:
        connection.request("GET", "/v1/data?" + urllib.parse.urlencode({"name": name, "stale": "true"}), None, headers)
        answer, digest = connection.getresponse(), hashlib.sha1()
        while part := answer.read(1 << 20):
            digest.update(part)
        return digest.hexdigest() if answer.status == 200 and not answer.length else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def knows_plan(fleet, node, plan, timeout=2):
    status, body = fleet.call(node, "GET", "/v1/status", timeout=timeout, stale="true", plan=plan)
    return json.loads(body)["answer"]["counts"] if status == 200 else {}
