"""Shared by the cases that began as other systems' public reports."""

import atexit
import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

import lib

CONTROL = "--control" in sys.argv[1:]
BLOCK = 4096
LOOP_SET_STATUS64, LOOP_GET_STATUS64, SIZE_LIMIT_AT, FIBMAP, MOVE_EXTENT = 0x4C04, 0x4C05, 32, 1, 0xC028660F


def sh(*args) -> str:
    done = subprocess.run([str(it) for it in args], check=False, capture_output=True, text=True)
    if done.returncode:
        lib.broken(f"{args[0]}: {done.stderr}")
    return done.stdout.strip()


def place_of(file, index: int) -> int:
    """The device's block that holds this block of the file."""
    return struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index)))[0]


class FlawedDisk:
    """Ext4 in a loop device, of which one sector can be made unreadable. It needs root, and mounts of the case's own."""

    def __init__(self, fleet, point: Path, megabytes: int):
        image = fleet.dir / "disk.img"
        point.mkdir(exist_ok=True)
        sh("truncate", "-s", f"{megabytes}M", image)
        sh("mkfs.ext4", "-q", "-m0", "-b", BLOCK, image)
        self.device = sh("losetup", "--find", "--show", image)
        atexit.register(subprocess.run, ["losetup", "-d", self.device])
        sh("mount", self.device, point)
        atexit.register(lambda: (fleet.close(), subprocess.run(["umount", "-l", point], check=False)))
        # This file keeps the device's last block, so that nothing else comes to lie there.
        self.donor, low = point / "lost+found" / "last", point / "lost+found" / "low"
        sh("fallocate", "-l", f"{megabytes // 2}M", low)
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={self.donor}", "bs=4k", "conv=fsync"], check=False, capture_output=True
        )
        with open(self.donor, "rb") as file:
            self.last, self.index = max((place_of(file, at), at) for at in range(self.donor.stat().st_size // BLOCK))
        sh("fallocate", "--punch-hole", "-o", 0, "-l", self.index * BLOCK, self.donor)
        os.truncate(self.donor, (self.index + 1) * BLOCK)
        low.unlink()
        sh("sync", "-f", point)

    def move_to_last(self, path: Path, index: int) -> None:
        """Ext4 swaps the places of the two blocks. The file keeps its bytes and its times."""
        with open(path, "r+b") as file, open(self.donor, "r+b") as donor:
            os.fsync(file.fileno())
            fcntl.ioctl(file, MOVE_EXTENT, struct.pack("IIQQQQ", 0, donor.fileno(), index, self.index, 1, 0))
            os.fsync(file.fileno())
            if place_of(file, index) != self.last:
                lib.broken("the block was not moved")

    def spoil_last(self) -> None:
        with open(self.device, "rb") as file:
            status = bytearray(fcntl.ioctl(file, LOOP_GET_STATUS64, bytes(232)))
            struct.pack_into("Q", status, SIZE_LIMIT_AT, self.last * BLOCK)
            fcntl.ioctl(file, LOOP_SET_STATUS64, bytes(status))


def forget(path: Path) -> None:
    """The kernel drops the file from its cache, as it does when memory is short."""
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def as_unit(site, node: str, *writable: Path) -> str:
    """A program that starts the node as systemd does with the shipped unit and these further `ReadWritePaths`: in mounts of its own,
    with each such path bound to itself, with the view of `BindPaths`, and without CAP_SYS_ADMIN."""
    home, view = site.home(node), site.dir / "view"
    view.mkdir(exist_ok=True)
    binds = "".join(f"mount --rbind {it} {it}; " for it in (home, *writable))
    steps = f'mount --bind {home} {view}; {binds}exec setpriv --bounding-set=-sys_admin {lib.CORVID} "$@"'
    program = lib.write(
        site.dir / "as-unit", f"#!/bin/sh\nexec unshare -m --propagation slave sh -ec '{steps}' sh \"$@\"\n"
    )
    program.chmod(0o755)
    return str(program)


MODULES = [
    "virtio_blk",
    "netfs",
    "9pnet",
    "9pnet_virtio",
    "9p",
    "crc16",
    "crc32c_generic",
    "mbcache",
    "jbd2",
    "ext4",
    "loop",
    "autofs4",
]
GUEST_INIT = """#!/bin/busybox sh
B=/bin/busybox
$B mount -t devtmpfs d /dev
for m in {modules}; do $B insmod /$m.ko; done
$B sleep 1
$B mount -t ext4 /dev/vda /new
$B mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 usr /new/usr
$B mount --bind /new/local /new/usr/local
$B mount -t 9p -o trans=virtio,msize=512000 share /new/share
$B mount --move /dev /new/dev
exec $B switch_root /new /usr/lib/systemd/systemd
"""
GUEST_START = """cd /root
printf 'name = "case"\\n[[node]]\\nname = "rover-{1..2}"\\nrole = "rover"\\nstorage = "100 MB"\\nslots = 1\\n' > fleet.toml
corvid init fleet.toml --dir basin > /dev/null
install_node() { cp -r basin/nodes/rover-1/. $1; printf '[rehearsal]\\ntime_scale = 30.0\\n' >> $1/node.toml; chown -R corvid: $1; }
takes_put() { for i in $(seq 40); do echo $1 | corvid put raw/$1 - --node /var/lib/corvid > /dev/null 2>&1 && return; sleep 1; done; false; }
"""


def under_systemd(script: str, seconds: int = 240) -> str:
    """Runs a Bash script as root in an emulated machine with no network, and gives what it prints. That has this machine's /usr with its systemd,
    Debian's Linux 6.12, the shipped unit, and an empty ext4 as /dev/vdb. Debian's packages of QEMU and the kernel are unpacked, not installed,
    in $CORVID_VM if that is set, and kept there."""
    import lzma
    import shutil

    if not Path("/usr/lib/systemd/systemd").exists():
        lib.broken("systemd is not installed")
    tools, vm = Path(os.environ.get("CORVID_VM") or lib.SCRATCH / "tools"), lib.SCRATCH / "vm"
    if not (tools / "boot").exists():
        planned = sh(
            "apt-get",
            "install",
            "-s",
            "--reinstall",
            "--no-install-recommends",
            "qemu-system-x86",
            "qemu-system-common",
            "qemu-system-data",
            "seabios",
            "busybox-static",
        )
        kernel = max(
            line.split()[0]
            for line in sh("apt-cache", "search", "^linux-image-6.12.*deb12-amd64-unsigned").splitlines()
        )
        names = [line.split()[1] for line in planned.splitlines() if line.startswith("Inst ")]
        sh("env", "-C", lib.SCRATCH, "apt-get", "download", kernel, *names)
        for package in lib.SCRATCH.glob("*.deb"):
            sh("dpkg", "-x", package, tools)
            package.unlink()
    first, root, share = vm / "first", vm / "root", vm / "share"
    for folder in [
        "usr",
        "dev",
        "proc",
        "sys",
        "run",
        "tmp",
        "var/lib",
        "var/tmp",
        "local/bin",
        "share",
        "mnt",
        "root",
        "srv",
    ]:
        (root / folder).mkdir(parents=True)
    for folder in ("bin", "dev", "new"):
        (first / folder).mkdir(parents=True)
    shutil.copy(tools / "bin/busybox", first / "bin")
    for name in MODULES:
        for module in tools.glob(f"lib/modules/**/{name}.ko.xz"):
            (first / f"{name}.ko").write_bytes(lzma.decompress(module.read_bytes()))
    lib.write(first / "init", GUEST_INIT.format(modules=" ".join(MODULES))).chmod(0o755)
    sh("sh", "-c", f"cd {first} && find . | bin/busybox cpio -o -H newc > ../initrd")
    for link in ("bin", "sbin", "lib", "lib64"):
        (root / link).symlink_to(f"usr/{link}")
    shutil.copy(lib.CORVID, root / "local/bin/corvid")
    units = root / "etc/systemd/system"
    lib.write(
        units / "case.service",
        "[Service]\nType=oneshot\nExecStart=/bin/bash -c 'bash /share/case > /share/out 2>&1; sync; systemctl poweroff -ff'\n",
    )
    shutil.copy(
        Path(os.environ.get("CORVID_SRC") or lib.broken("set CORVID_SRC"), "examples/deploy/corvid.service"), units
    )
    shutil.copy("/etc/os-release", root / "etc")
    lib.write(root / "etc/passwd", "root:x:0:0::/root:/bin/bash\ncorvid:x:990:990::/:/bin/false\n")
    lib.write(root / "etc/group", "root:x:0:\ncorvid:x:990:\n")
    lib.write(root / "etc/machine-id", "0123456789abcdef" * 2 + "\n")
    lib.write(share / "case", GUEST_START + script)
    sh("mkfs.ext4", "-q", "-d", root, vm / "root.img", "800M")
    sh("mkfs.ext4", "-q", vm / "disk.img", "200M")
    libraries = f"{tools}/usr/lib/x86_64-linux-gnu"
    sh(
        *(
            "env",
            "-C",
            vm,
            f"LD_LIBRARY_PATH={libraries}:{tools}/lib/x86_64-linux-gnu",
            f"QEMU_MODULE_DIR={libraries}/qemu",
            "timeout",
            seconds,
        ),
        *(tools / "usr/bin/qemu-system-x86_64", "-L", tools / "usr/share/qemu", "-L", tools / "usr/share/seabios"),
        *[
            "-accel",
            "tcg",
            "-cpu",
            "max",
            "-smp",
            "2",
            "-m",
            "1500",
            "-nic",
            "none",
            "-display",
            "none",
            "-vga",
            "none",
            "-no-reboot",
            "-serial",
            "null",
            "-initrd",
            "initrd",
        ],
        *("-kernel", next(tools.glob("boot/vmlinuz*")), "-append", "panic=1 systemd.unit=case.service mitigations=off"),
        *[
            "-drive",
            "file=root.img,if=virtio,format=raw,cache=unsafe",
            "-drive",
            "file=disk.img,if=virtio,format=raw,cache=unsafe",
        ],
        *["-virtfs", "local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap"],
        *["-virtfs", "local,path=share,mount_tag=share,security_model=none"],
    )
    said = (share / "out").read_text() if (share / "out").exists() else ""
    if "READY" not in said:
        lib.broken(f"the emulated machine did not get so far: {said[-500:]}")
    return said
