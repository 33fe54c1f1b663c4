"""The record's fleet of real nodes, and what can befall them."""

import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterable, Mapping
from datetime import datetime
from pathlib import Path

from aliases import Json, Pair
from nodes import BASE, PLAIN_KINDS, Nodes
from post import Post

HASHES = 'sha256sum "$@" | cut -c1-64'
COIN = "$(( $(od -An -N1 -tu1 /dev/urandom) % 2 ))"
FOLDER = (
    'set -e; sleep 0.5; mkdir "$0"; for o in p q r; do { echo "$CORVID_TASK/$o"; echo -; '
    + HASHES
    + '; } > "$0/$o"; done'
)
FINDING = """echo '{"score":' $s ', "words": "' "$CORVID_TASK" $s $(""" + HASHES + """) '"}'"""
# Only the first step looks at the task, so a checkpoint that is resumed for another task or input shows in the result.
STEPS = (
    """set -e; c=$0; o=$1; shift; n=$(ls "$c" | sed -n 's/complete-//p'); n=${n:-0}
while [ $n -lt 6 ]; do
  mkdir "$c/draft"
  if [ $n = 0 ]; then echo "$CORVID_TASK" > "$c/draft/a"; """
    + HASHES
    + """ > "$c/draft/b"; else cp "$c/complete-$n"/* "$c/draft"; fi
  sleep 0.5; printf $n >> "$c/draft/a"; mv "$c/draft" "$c/complete-$((n + 1))"; rm -rf "$c/complete-$n"; n=$((n + 1))
done
{ cat "$c/complete-6/a"; echo; cat "$c/complete-6/b"; } > "$o\""""
)
KINDS = {
    **PLAIN_KINDS,
    "piped": 'echo "$CORVID_TASK"; sleep 1.5 && sha256sum /dev/null "$@" | cut -c1-64; exit 0',
    # Only a bad rover can read the file, which has the share of 256 that it spoils, and whether it does so at random.
    "tally": BASE
    + """
read share how < "$FAULT" || exit 0
if [ $how = stuck ]; then n=$(echo "$CORVID_TASK" | cksum); else n=$(od -An -N4 -tu4 /dev/urandom); fi
set -- $n; [ $(($1 % 256)) -ge $share ] || { echo pad; echo $1; }""",
    "long": "sleep 3; " + BASE,
    "arg": 'sleep 0.3; echo "$CORVID_TASK"; echo "$0"; ' + HASHES,
    "multi": FOLDER,
    "multicoin": FOLDER + f'; c={COIN}; for o in p q r; do echo pad >> "$0/$o"; echo $c >> "$0/$o"; done',
    "multinoise": FOLDER + '; { echo pad; od -An -N12 -tx1 /dev/urandom; } >> "$0/r"',
    "score": "s=$0; " + FINDING,
    "coinscore": f"sleep 1; s={COIN}; " + FINDING,
    "steps": STEPS,
    "bundled": 'exec sh "$0" "$@"',
}
# What comes before the inputs, as $0 and on.
WORDS = {
    "arg": ["{args}"],
    "score": ["{args}"],
    "multi": ["{output}"],
    "multicoin": ["{output}"],
    "multinoise": ["{output}"],
    "steps": ["{checkpoint}", "{output}"],
    "bundled": ["{bundle}/app/main.sh"],
}
NEWCOMERS = ("rover-90", "lander-90")


class Cluster(Nodes):
    def __init__(
        self,
        corvid: Path,
        folder: Path,
        nodes: dict[str, Json],
        scale: int = 1,
        silence_hours: int = 48,
        letters: Iterable[Pair] = (),
        unlinked: Iterable[Pair] = (),
        mounts: bool = False,
        rate: float = 0,
        delay: float = 0,
        scrub: int = 621425,
        checked: Iterable[str] = (),
        previous: Path | None = None,
        bad: Mapping[str, str] = {},
        ghosts: int = 0,
        unsure: Iterable[str] = (),
    ) -> None:
        """`nodes` maps each name, which starts with its role, to its keys in the fleet file.

        Pairs in `letters` write to each other, those in `unlinked` never meet, and all others hold sessions.
        With `mounts`, each node's folder is a small file system of its own, which takes root.
        The kinds in `checked` have `checks_writes`, so that one run of them is enough on any node.
        With `previous`, that program makes the fleet, and each node runs it until its upgrade.
        `bad` maps a node that runs the kind `tally` wrongly to its fault.
        `ghosts` more rovers are in the fleet file and never run. The nodes in `unsure` have no sandbox.
        """
        super().__init__(corvid, Path(folder).resolve(), "nodes", rate, delay)
        self.nodes, self.names, self.scale = nodes, list(nodes), scale
        self.silence_hours, self.version = silence_hours, 1
        self.asleep: set[str] = set()
        self.mounted: list[Path] = []
        self.roomy = all(keys["storage"].endswith("GB") for keys in nodes.values()) and not mounts
        self.keepers_have_room = (
            all(keys["storage"].endswith("GB") or name.startswith("rover") for name, keys in nodes.items())
            and not mounts
        )
        self.scrub, self._offset, self.usual_scale = scrub, 0, scale
        self.checked, self.bad, self.unsure = set(checked), bad, set(unsure)
        self.ghosts = [f"rover-{100 + n}" for n in range(ghosts)]
        self.programs = dict.fromkeys([*nodes, *NEWCOMERS], str(previous)) if previous else {}
        self.letters = {frozenset(pair) for pair in letters}
        self.sessions = (
            set(map(frozenset, itertools.combinations(nodes, 2))) - self.letters - set(map(frozenset, unlinked))
        )
        (self.dir / "app").mkdir(parents=True)
        self._sign()
        self.api = {name: self._port() for name in self.names + list(NEWCOMERS)}
        self._listen = {name: self._port() for name in self.api}
        # A node's settings may name only nodes of its fleet file, so a newcomer does the calling.
        calls = [(a, b) for a, b in itertools.permutations(self.names, 2) if {a, b} in self.sessions]
        calls += [(b, a) for a, b in itertools.combinations(self.api, 2) if b in NEWCOMERS]
        self._routes = dict(
            zip(
                calls,
                json.loads(self._tell([[a, b, self._listen[b]] for a, b in calls])),
            )
        )
        self._post = Post(
            self.dir / "mail",
            [(a, b) for a, b in itertools.permutations(self.names, 2) if {a, b} in self.letters],
        )
        self._post.start()
        for name in self.names:
            self._install(name, mounts)

    def _install(self, name: str, mounts: bool) -> None:
        self.home(name).mkdir(parents=True)
        if mounts:
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    "size=300m",
                    "corvid-record",
                    self.home(name),
                ],
                check=True,
            )
            self.mounted.append(self.home(name))
        shutil.copytree(self.dir / "fleet" / "nodes" / name, self.home(name), dirs_exist_ok=True)
        path = self.home(name) / "node.toml"
        head = re.split(r"(?m)^(?:listen = |radios = |\[api\])", path.read_text())[0]
        self.epoch = datetime.fromisoformat(tomllib.loads(head)["mission_epoch"]).timestamp()
        if name in self.unsure:
            head = "sandbox = false\n" + head
        if name in self.bad:
            (self.dir / "fault").mkdir()
            (self.dir / "fault" / "tally").write_text(self.bad[name] + "\n")
            head += f'readable = ["{self.dir}/fault"]\n'
        head += f'listen = "127.0.0.1:{self._listen[name]}"\n[api]\nlisten = "127.0.0.1:{self.api[name]}"\ncredential = "credential"\n[peers]\n'
        head += "".join(f'{b} = "127.0.0.1:{port}"\n' for (a, b), port in self._routes.items() if a == name)
        head += "".join(
            f'[mail.peers.{b}]\noutbox = "{self._post.outbox(a, b)}"\ninbox = "{self._post.inbox(b, a)}"\n'
            for a, b in self._post.routes
            if a == name
        )
        path.write_text(head + f'[rehearsal]\ntime_scale = {self.scale}\nclock_file = "clock.toml"\n')
        self.set_clock(name, 0, 0)
        self.credential[name] = (self.home(name) / "credential").read_text().strip()

    def add(self, name: str) -> None:
        """Signs a fleet file with one more node and starts that, which hands the file on."""
        self.nodes = self.nodes | {name: {"storage": "1 GB", "slots": 2}}
        self._sign()
        self._install(name, bool(self.mounted))
        self.sessions |= {frozenset((name, other)) for other in self.names}
        self.names.append(name)
        self.start(name)

    def _sign(self) -> None:
        text = f'name = "record"\nmax_drift_ppm = 200\nsilence = "{self.silence_hours}h"\nscrub = "{self.scrub}s"\n'
        ghosts: dict[str, Json] = {name: {"storage": "1 GB", "slots": 1} for name in self.ghosts}
        for name, keys in (self.nodes | ghosts).items():
            text += f'[[node]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\n' + "".join(
                f"{key} = {json.dumps(value)}\n" for key, value in keys.items()
            )
        for kind, script in KINDS.items():
            text += (
                f"[kind.{kind}]\ncommand = {json.dumps(['sh', '-c', script, *WORDS.get(kind, ['sh']), '{inputs}'])}\n"
                + 'limits = { time = "30d" }\n'
                + "checks_writes = true\n" * (kind in self.checked)
            )
            text += {
                "bundled": f'version = "{self.version}"\nbundle = ["./app"]\n',
                "long": "suspendable = true\n",
                "tally": f'environment = {{ FAULT = "{self.dir}/fault/tally" }}\n',
            }.get(kind, "")
        (self.dir / "app" / "main.sh").write_text(
            f'echo "$CORVID_TASK"; sleep 1; echo v{self.version}-$(cat "${{0%/*}}/table"); {HASHES}\n'
        )
        (self.dir / "app" / "table").write_text(str(self.version))
        (self.dir / "fleet.toml").write_text(text)
        # With --radio the signed file has no addresses, so no node dials a port that is not this run's.
        subprocess.run(
            [next(iter(self.programs.values()), self.corvid), "init", "fleet.toml", "--dir", "fleet", "--radio"],
            cwd=self.dir,
            check=True,
            capture_output=True,
        )

    # Faults

    def cut(self, pairs: Iterable[Pair], close: bool = True) -> None:
        self._post.cut = set(map(frozenset, pairs))
        self._tell({"cut": [list(pair) for pair in pairs], "close": close})

    def spoil(self, most: int = 0, mute: str = "") -> None:
        """Heals all links. Until the next `cut`, connections end within `most` bytes, and nothing leaves `mute`."""
        self._post.cut = set()
        self._tell({"cut": [], "close": False, "most": most, "mute": mute})

    def start(self, *names: str) -> None:
        super().start(*(name for name in names if name not in self.asleep and name not in self.processes))

    def kill(self, *names: str, how: signal.Signals = signal.SIGKILL) -> list[str]:
        """Gives those that had ended by themselves."""
        processes = {name: self.processes.pop(name) for name in names if name in self.processes}
        ended = [name for name, process in processes.items() if process.poll() is not None]
        for process in processes.values():
            process.send_signal(how)
        for process in processes.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            process.kill()
            process.wait()
        return ended

    def upgrade(self, name: str, interruptions: int, rng: random.Random) -> None:
        """Gives a stopped node the new program, and kills its first starts."""
        del self.programs[name]
        for _ in range(interruptions):
            with subprocess.Popen([self.corvid, "node", self.home(name)], stderr=subprocess.DEVNULL) as process:
                time.sleep(rng.uniform(0.01, 0.3))
                process.kill()

    def descendants(self, name: str) -> list[int]:
        found = [self.processes[name].pid] if name in self.processes else []
        for pid in found:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{pid}/task").glob("*/children"):
                    found += map(int, path.read_text().split())
        return found[1:]

    def pause(self, name: str, paused: bool = True) -> None:
        if name in self.processes:
            self.processes[name].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def set_clock(self, name: str, drift_ppm: int, offset: int) -> None:
        """Takes effect at the node's next start. The offset is in mission seconds."""
        offset += self._offset
        (self.home(name) / "clock.toml").write_text(f"drift_ppm = {drift_ppm}\nwall_offset_ms = {offset * 1000}\n")

    def mission_time(self) -> float:
        return (time.time() - self.epoch) * self.scale + self._offset

    def rescale(self, scale: int, now: float) -> None:
        """Changes the speed of stopped nodes, and sets their wall clocks so that mission time goes on from where it is."""
        self._offset += int((now - self.epoch) * (self.scale - scale))
        self.scale = scale
        for name in self.names:
            path = self.home(name) / "node.toml"
            path.write_text(re.sub(r"time_scale = .*", f"time_scale = {scale}", path.read_text()))
            self.set_clock(name, 0, 0)

    def wipe(self, name: str) -> None:
        # A killed node's wardens are still clearing their own folders.
        while (self.home(name) / "data").exists():
            shutil.rmtree(self.home(name) / "data", ignore_errors=True)

    def fill(self, name: str, leave: int | None = None) -> None:
        """Fills the node's own file system but for some bytes, or with None empties it again."""
        assert self.home(name) in self.mounted
        path = self.home(name) / "filler"
        path.unlink(missing_ok=True)
        if leave is not None:
            with open(path, "wb") as file, contextlib.suppress(OSError):
                while (free := shutil.disk_usage(path).free - leave) > 0:
                    os.posix_fallocate(file.fileno(), path.stat().st_size, max(4096, free // 2))

    def roll_out(self, name: str) -> None:
        """Signs the next version of the bundle, and gives it to one node."""
        self.version += 1
        self._sign()
        for path in sorted((self.dir / "fleet" / "bundles").rglob("*")) + [self.dir / "fleet" / "fleet.toml"]:
            copy = self.home(name) / path.relative_to(self.dir / "fleet")
            if path.is_file() and (path.name == "fleet.toml" or not copy.exists()):
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(path, copy)

    def back_up(self, name: str) -> None:
        shutil.rmtree(self.dir / f"{name}.old", ignore_errors=True)
        shutil.copytree(
            self.home(name) / "data",
            self.dir / f"{name}.old",
            ignore=shutil.ignore_patterns("work"),
        )

    def restore(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self.dir / f"{name}.old", self.home(name) / "data")

    def rot(self, name: str, rng: random.Random, count: int) -> None:
        """Flips one byte in each of some files of datasets."""
        files = [path for path in (self.home(name) / "data" / "bytes").rglob("*") if path.is_file()]
        for path in rng.sample(files, min(count, len(files))):
            try:
                with open(path, "r+b") as file:
                    at = rng.randrange(path.stat().st_size)
                    file.seek(at)
                    byte = file.read(1)[0]
                    file.seek(at)
                    file.write(bytes([byte ^ 1]))
            except (OSError, ValueError, IndexError):
                pass

    def close(self) -> None:
        self.asleep.update(self.names)
        self.kill(*self.processes)
        self._relay.kill()
        self._relay.wait()
        self._post.over.set()
        self._post.join()
        for path in self.mounted:
            subprocess.run(["umount", "--lazy", path], check=False)
