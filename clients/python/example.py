"""Sorts three lists of rock sizes on a fleet: `python3 example.py NODE_FOLDER`.

The fleet needs the kind `sort` from docs/quickstart.md.
"""

import sys

from corvid import Client

ROCKS = {"ridge": [31, 4, 15], "crater": [9, 26, 5], "dunes": [3, 58, 2]}

PLAN = {
    "name": "rocks",
    "tasks": [
        {
            "name": "rocks/sorted/{site}",
            "each": {"site": list(ROCKS)},
            "kind": "sort",
            "inputs": ["rocks/raw/{site}"],
            "args": ["-n"],
            "runtime": "1s",
            "output_size": "1 kB",
            "deadline": "1h",
        }
    ],
}


def main(folder: str) -> None:
    node = Client.of_node(folder)
    for site, sizes in ROCKS.items():
        lines = "".join(f"{size}\n" for size in sizes).encode()
        stored = node.put(f"rocks/raw/{site}", lines, attributes={"site": site})
        node.wait_saved(stored, timeout=60)

    plan = node.submit(PLAN)["plan"]
    node.wait(plan, timeout=60)
    for task in node.tasks(plan):
        result = node.get(task["name"])
        print(task["name"], result.state, *result.data.decode().split())


if __name__ == "__main__":
    main(sys.argv[1])
