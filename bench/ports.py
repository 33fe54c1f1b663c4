"""Lets several benchmarks' nodes run on one machine."""

import re
import socket
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path


def move_to_free_ports(fleet: Path, stack: ExitStack) -> None:
    """A socket that is bound and never listens keeps a port for its node, until the stack closes."""

    def reserve() -> str:
        holder = stack.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    moved = defaultdict[str, str](reserve)
    for settings in fleet.glob("nodes/*/node.toml"):
        text = re.sub(
            r"127\.0\.0\.1:\d+", lambda it: moved[it[0]], settings.read_text()
        )
        settings.write_text(text)
