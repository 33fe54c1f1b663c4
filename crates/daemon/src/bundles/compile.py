"""Gives each module under the working folder its bytecode, unless it has the right one.

The node's program carries this file, and runs it with the interpreter of a bundle's kind.
"""

import marshal
import os
from concurrent.futures import ProcessPoolExecutor
from importlib.util import MAGIC_NUMBER, cache_from_source, source_hash
from multiprocessing import get_context
from pathlib import Path

CHECKED_HASH = b"\3\0\0\0"


def refresh(source: str) -> None:
    cache, text = Path(cache_from_source(source)), Path(source).read_bytes()
    header = MAGIC_NUMBER + CHECKED_HASH + source_hash(text)
    if len(os.fsencode(cache.name)) > os.pathconf(".", "PC_NAME_MAX"):
        return
    if cache.is_file() and cache.read_bytes().startswith(header):
        return
    try:
        code = marshal.dumps(compile(text, source, "exec", dont_inherit=True))
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return  # Libraries ship templates, and samples for other versions.
    # On a full disk, `py_compile` can leave half a file and report nothing.
    # No folder of a bundle is hidden, so the draft is in none.
    draft = Path(f".{os.getpid()}")
    draft.write_bytes(header + code)
    cache.parent.mkdir(exist_ok=True)
    draft.replace(cache)


if __name__ == "__main__":
    sources = [str(path) for path in Path().rglob("*.py") if path.is_file()]
    workers = min(len(sources), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(workers or 1, get_context("fork")) as pool:
        list(pool.map(refresh, sources, chunksize=16))
