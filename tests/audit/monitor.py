#!/usr/bin/python3
"""Sample status and metrics, and create and list tenants, until SIGTERM; save the final state."""

import argparse
import concurrent.futures
import http.client
import itertools
import json
import signal
import threading
import time
from pathlib import Path
from typing import Any, Callable

from operator_client import OperatorClient
from record import append_line, get_time

STATUS_INTERVAL_SECONDS = 0.5
METRICS_INTERVAL_SECONDS = 0.2
TENANT_INTERVAL_SECONDS = 1
TENANT_PREFIX = "audit"
TENANT_INDEXES = itertools.count()
METRIC_PREFIX = "catena_storage_"
METRIC_NAMES = ("recovery_sent_bytes_total", "recovery_received_bytes_total", "used_bytes",
                "capacity_bytes")
# Servers report every 250 ms, and an idle volume returns its space credit after one second.
IDLE_SECONDS = 3


def fetch_status(operator: OperatorClient) -> dict[str, Any]:
    result = operator.run_once("status", "--json")
    return {"exit_status": result.returncode, "error": result.stderr,
            "status": None if result.returncode else json.loads(result.stdout)}


def create_tenant(operator: OperatorClient) -> dict[str, Any]:
    index = next(TENANT_INDEXES)
    result = operator.run_once("tenant", "create", f"{TENANT_PREFIX}{index}")
    return {"exit_status": result.returncode, "error": result.stderr, "index": index}


def fetch_tenants(operator: OperatorClient) -> dict[str, Any]:
    result = operator.run_once("tenant", "list", "--json")
    names = [] if result.returncode else [tenant["name"] for tenant in json.loads(result.stdout)]
    return {"exit_status": result.returncode, "error": result.stderr,
            "indexes": [int(name.removeprefix(TENANT_PREFIX)) for name in names
                        if name.startswith(TENANT_PREFIX)]}


def fetch_metrics(address: str) -> dict[str, Any] | None:
    connection = http.client.HTTPConnection(address, timeout=1)
    try:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
    values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("catena_"))
    servers = [key.split('"')[1] for key in values if key.startswith("catena_node_info")]
    if not all(METRIC_PREFIX + name in values for name in METRIC_NAMES):
        return None
    return {"server": servers[0],
            **{name: float(values[METRIC_PREFIX + name]) for name in METRIC_NAMES}}


def record_samples(path: Path, interval_seconds: float, stop_event: threading.Event,
                   fetch_sample: Callable[[Any], dict[str, Any] | None], source: Any) -> None:
    while not stop_event.wait(interval_seconds):
        start_time = get_time()
        if sample := fetch_sample(source):
            append_line(path, {"start_time": start_time, "end_time": get_time(), **sample})


def save_final_state(operator: OperatorClient, directory: Path) -> None:
    time.sleep(IDLE_SECONDS)
    state = {"status": operator.get_json("status"), "volumes": operator.get_json("volume", "list"),
             "servers": operator.get_json("server", "list")}
    (directory / "final.json").write_text(json.dumps(state))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("metrics_addresses", nargs="+", help="HOST:PORT of each storage server")
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--cluster", type=Path, required=True)
    options = parser.parse_args()
    directory = options.record_directory
    operator = OperatorClient(options.binary, options.cluster)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    jobs: list[Any] = [
        ("statuses.jsonl", STATUS_INTERVAL_SECONDS, fetch_status, operator),
        ("tenant_creations.jsonl", TENANT_INTERVAL_SECONDS, create_tenant, operator),
        ("tenant_lists.jsonl", TENANT_INTERVAL_SECONDS, fetch_tenants, operator),
        *(("metrics.jsonl", METRICS_INTERVAL_SECONDS, fetch_metrics, address)
          for address in options.metrics_addresses)]
    with concurrent.futures.ThreadPoolExecutor(len(jobs)) as executor:
        samplers = [executor.submit(record_samples, directory / name, interval_seconds, stop_event,
                                    fetch_sample, source)
                    for name, interval_seconds, fetch_sample, source in jobs]
        # A worker may receive SIGTERM. Its handler then runs only when this thread next wakes up.
        while not all(sampler.done() for sampler in samplers):
            time.sleep(0.1)
        for sampler in samplers:
            sampler.result()
    save_final_state(operator, directory)


if __name__ == "__main__":
    main()
