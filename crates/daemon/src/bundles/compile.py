"""Gives each module under the working folder its bytecode, unless it has the right one.

The node's program carries this file, and runs it with the interpreter of a bundle's kind.
"""

import os
import py_compile
from concurrent.futures import ProcessPoolExecutor
from importlib.util import MAGIC_NUMBER, cache_from_source, source_hash
from multiprocessing import get_context
from pathlib import Path

CHECKED_HASH = b"\3\0\0\0"


def refresh(source: str) -> None:
    cache = Path(cache_from_source(source))
    header = MAGIC_NUMBER + CHECKED_HASH + source_hash(Path(source).read_bytes())
    if not (cache.is_file() and cache.read_bytes().startswith(header)):
        try:
            mode = py_compile.PycInvalidationMode.CHECKED_HASH
            py_compile.compile(source, doraise=True, invalidation_mode=mode)
        except py_compile.PyCompileError:
            pass  # Libraries ship templates, and samples for other versions.


if __name__ == "__main__":
    sources = [str(path) for path in Path().rglob("*.py") if path.is_file()]
    workers = min(len(sources), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(workers or 1, get_context("fork")) as pool:
        list(pool.map(refresh, sources, chunksize=16))
