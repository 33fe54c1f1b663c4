"""Shared by the cases about spot checks: a site in which some nodes compute wrongly.

Such a node runs in a UTS namespace of its own, under the host name `stuck` or `wavers`, which the kind's script reads.
"""

import ctypes
import json
import os
import socket
import subprocess

import lib
import votes_kit
from votes_kit import CONTROL, HOUR, SOL, fleet_file, node, require  # noqa: F401

CLONE_NEWUTS = 0x04000000
# Usage: calc OUTPUT [INPUT...]. With several outputs, `calc2` writes the files a and b.
BODY = """#!/bin/sh
set -e
case $(uname -n) in stuck*) w=WRONG;; wavers) w=WRONG-$(date +%N);; *) w=right;; esac
out=$1; shift
"""
PROGRAMS = {
    "calc": BODY + '{ echo "$w"; [ $# = 0 ] || cat "$@"; } > "$out"\n',
    "calc2": BODY + 'mkdir -p "$out"; echo "$w a" > "$out/a"; echo "$w b" > "$out/b"\n',
}
KINDS = "".join(
    f'[kind.{name}]\nversion = "1"\ncommand = ["./{name}", "{{output}}", "{{inputs}}"]\nchecks_writes = true\n'
    'limits = { time = "10h" }\n'
    for name in PROGRAMS
)


def _own_host_name(name):
    def enter():
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWUTS) != 0:
            os._exit(99)
        socket.sethostname(name)

    return enter


class Site(votes_kit.Site):
    def __init__(self, *nodes, faults=None, kinds=KINDS, programs=PROGRAMS, head="", **more):
        self.faults = dict(faults or {})
        super().__init__(fleet_file(*nodes, kinds, head=head), programs=programs, **more)

    def launch(self, *names, binary=None):
        for name in names:
            self.binaries[name] = binary or self.binaries.get(name, self.binary)
            with open(self.dir / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.binaries[name], "node", self.home(name)],
                    cwd=self.dir,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    preexec_fn=_own_host_name(self.faults[name]) if name in self.faults else None,
                )

    def hours(self, name):
        return json.loads(self.ok(name, "nodes", "--stale", "--json").out)["as_of"]["mission_s"] / HOUR

    def pass_hours(self, name, hours, unless=lambda: False):
        end = self.hours(name) + hours
        require(
            lambda: self.hours(name) >= end or unless(),
            "the clock stood still",
            30 + 2 * hours * HOUR / self.time_scale,
            every=1,
        )

    def listed(self, name, plan, *more):
        return {it["name"]: it for it in self.ask(name, "tasks", plan, *more) or []}

    def finish(self, name, plan, count, seconds=60):
        done = lambda: self.states(name, plan).get("accepted") == count
        require(done, lambda: f"{plan} on {name}: {self.states(name, plan)}", seconds)

    def is_distrusted(self, name, who):
        return f"{who} is distrusted" in self.cli(name, "nodes", "--stale").text

    def put(self, name, dataset, text):
        lib.write(self.dir / "input", text)
        self.ok(name, "put", dataset, "input")
