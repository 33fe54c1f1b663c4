"""HyperQueue on the same work as `--bench results`: hq_peer.py TINY_PROGRAM WORKERS."""

import sys
import tempfile
import time
from pathlib import Path

from hyperqueue import Job, LocalCluster  # type: ignore[import-not-found]
from hyperqueue.cluster import WorkerConfig  # type: ignore[import-not-found]

RUNS = 20_000


def main() -> None:
    # Its outputs go to memory, as a run's files do in Corvid.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with LocalCluster(folder) as cluster:
            for _ in range(int(sys.argv[2])):
                cluster.start_worker(WorkerConfig(cores=1))
            client = cluster.client()
            for numbers in range(-200, 0), range(RUNS):  # The first warms it up.
                job = Job(default_workdir=folder)
                for number in numbers:
                    words = [sys.argv[1], f"{folder}/{number}", str(number)]
                    job.program(words, stdout=None, stderr=None)
                began = time.perf_counter()
                client.wait_for_jobs([client.submit(job)])
                took = time.perf_counter() - began
        for number in range(RUNS):
            if Path(folder, str(number)).read_text() != str(number).ljust(100, "\0"):
                sys.exit("HyperQueue gave a wrong output")
    print(f"HyperQueue, tiny results: {RUNS / took:.0f}/s")


if __name__ == "__main__":
    main()
