"""A fleet of 129 nodes, of which a row of basins runs. With `large=False` it has 128, and so the rules of a small one."""

import json

import lib
from scale_kit import Web, chain, idle_rovers, mesh

WEST = ["lander-1", "lander-2", "rover-1", "rover-2", "rover-3"]
MIDDLE = ["lander-3", "lander-4", "lander-5", "lander-6"]
EAST = ["lander-7", "lander-8", "rover-4", "rover-5", "rover-6"]
LINKS = mesh(*WEST) + chain("lander-2", *MIDDLE, "lander-7") + mesh(*EAST)


def basins(
    large: bool = True,
    time_scale: float = 200,
    kinds: str = lib.SYNTHETIC,
    links=LINKS,
    top: str = "",
    storage: str = "1 GB",
    prepare=None,
) -> Web:
    """Two basins of two landers and three rovers each, with four landers in a row between them. All links are up."""
    running = sorted(WEST + MIDDLE + EAST)
    basin = lambda name: "west" if name in WEST else "east" if name in EAST else "middle" if name in MIDDLE else "far"
    names = running + list(idle_rovers((129 if large else 128) - len(running)))
    net = Web(
        {name: {"storage": storage, "basin": basin(name)} for name in names},
        links,
        time_scale=time_scale,
        kinds=kinds,
        top=top,
    )
    if prepare:
        prepare(net)
    net.boot()
    net.only(links)
    return net


def ask(net: Web, node: str, *args: str, timeout: float = 30, lines: int = 14) -> lib.Result:
    """Runs a command, and prints what it says."""
    result = net.cli(node, *args, timeout=timeout)
    text = "\n".join("    " + line[:230] for line in result.text.splitlines()[:lines])
    print(f"{node}$ corvid {' '.join(args)} -> exit {result.code}\n{text}", flush=True)
    return result


def counts(net: Web, node: str, plan: str) -> dict:
    result = net.cli(node, "status", plan, "--stale", "--json")
    return {k: v for k, v in json.loads(result.out)["answer"]["counts"].items() if v} if result.code == 0 else {}


def submit(net: Web, node: str, text: str, *options: str, name: str = "plan.toml") -> lib.Result:
    lib.write(net.dir / name, text)
    return net.cli(node, "submit", name, *options, timeout=40)


NORTH = ["lander-1", "lander-2", "rover-1", "rover-2", "rover-3"]
SOUTH = ["lander-3", "lander-4", "rover-4", "rover-5", "rover-6"]
BRIDGED = mesh(*NORTH) + chain("lander-2", "rover-7", "lander-4") + mesh(*SOUTH)


def bridged(large: bool = True, time_scale: float = 1000, top: str = "", storage: str = "1 GB") -> Web:
    """Two basins, each of two landers and a team of three rovers. One more rover links their second landers. All links are up."""
    running = sorted(NORTH + SOUTH + ["rover-7"])
    nodes = {}
    for name in running + list(idle_rovers((129 if large else 128) - len(running))):
        basin = "south" if name in SOUTH else "north" if name in running else "far"
        nodes[name] = {"storage": storage, "basin": basin}
        if name.startswith("rover") and name in NORTH + SOUTH:
            nodes[name]["team"] = basin + "-team"
    net = Web(nodes, BRIDGED, time_scale=time_scale, top=top)
    net.boot()
    net.only(BRIDGED)
    return net


RING_LANDERS = [f"lander-{number}" for number in range(1, 11)]
RING = chain(*RING_LANDERS, "lander-1") + [("rover-1", "lander-1")] + mesh("lander-2", "rover-2", "rover-3", "rover-4")


def ring(large: bool = True, time_scale: float = 1000, top: str = "") -> Web:
    """Ten basins of one lander each, in a ring. The first has one rover, and the second has three. All links are up."""
    running = RING_LANDERS + ["rover-1", "rover-2", "rover-3", "rover-4"]
    basin = lambda name: (
        "b" + name[7:] if name in RING_LANDERS else "b1" if name == "rover-1" else "b2" if name in running else "far"
    )
    names = running + list(idle_rovers((129 if large else 128) - len(running)))
    net = Web({name: {"storage": "1 GB", "basin": basin(name)} for name in names}, RING, time_scale=time_scale, top=top)
    net.boot()
    net.only(RING)
    return net
