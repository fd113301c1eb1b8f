"""A guest that writes in the background."""

import contextlib
import subprocess
from collections.abc import Iterator

from cluster import Cluster


@contextlib.contextmanager
def run_writer(cluster: Cluster, volume: str, depth: int = 4, size: str = "4k",
               *options: str) -> Iterator[None]:
    """Overwrites the first 8 MiB of `volume` with `depth` requests of `size` in progress."""
    with subprocess.Popen(
            ["fio", "--name=writer", "--thread", "--ioengine=nbd", "--rw=randwrite", "--size=8m",
             f"--uri={cluster.get_nbd_uri(volume)}", f"--iodepth={depth}", f"--bs={size}",
             "--time_based", "--runtime=600", *options], stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()
