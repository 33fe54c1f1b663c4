"""HyperQueue on the same work as `--bench results`: hq_peer.py TINY_PROGRAM SLOTS."""

import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

from hyperqueue import Client, Job, LocalCluster  # type: ignore[import-not-found]
from hyperqueue.cluster import WorkerConfig  # type: ignore[import-not-found]

RUNS = 10_000


def submit(server: str, folder: str) -> None:
    client = Client(server)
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


def main() -> None:
    # Its outputs go to memory, as a run's files do in Corvid.
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
        LocalCluster(folder, WorkerConfig(cores=int(sys.argv[2]))) as cluster,
    ):
        # The worker forks this process for each task, so the job's objects must lie in another.
        client = multiprocessing.get_context("spawn").Process(
            target=submit, args=(str(cluster.cluster.server_dir), folder)
        )
        client.start()
        client.join()
    sys.exit(client.exitcode)


if __name__ == "__main__":
    main()
