"""Shared code for the cases about what a run sees, and what is done to its inputs."""

import sys

import lib
import programs_lib

CONTROL = "--control" in sys.argv[1:]


def outcome(
    fleet, task: str = "out", plan: str = "p", seconds: float = 90, node: str = "rover-1"
) -> tuple[str | None, str]:
    """The accepted output of the plan's one task, or else None and why there is none."""
    counts = programs_lib.settle(fleet, node, plan, seconds)
    if counts["accepted"]:
        return fleet.ok(node, "get", task).out, ""
    said = fleet.cli(node, "logs" if counts["failed"] else "why", task).text
    return None, " ".join(said.split())[:300]


def make_fleet(kinds: str, **more):
    """A fleet, unless `init` refuses these kinds, which ends the case well."""
    folder = lib.inputs(
        {
            "fleet.toml": 'name = "case"\nmax_drift_ppm = 200\n'
            + lib.block("node", name="rover-{1..2}", role="rover", storage="4 GB", slots=1)
            + kinds
        }
    )
    for name, text in more.get("programs", {}).items():
        lib.write(folder / name, text).chmod(0o755)
    tried = lib.corvid("init", "fleet.toml", "--dir", "fleet", cwd=folder)
    if tried.code == lib.BAD_INPUT and "kind" in tried.text and not CONTROL:
        lib.verdict(True, f"init refuses the kind: {tried.text[:300]}")
    return lib.Fleet(kinds, **{"rovers": 2, **more})
