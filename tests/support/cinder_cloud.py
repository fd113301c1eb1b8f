"""Real Cinder services with the Catena driver, and a client of their API."""

import json
import os
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path
from typing import Any

from cluster import REPOSITORY, TIMEOUT_SECONDS, Cluster, run_program, wait_until
from debian_packages import get_package_root

PROJECT_ID = "0123456789abcdef0123456789abcdef"
START_TIMEOUT_SECONDS = 600
CONFIGURATION = """
[DEFAULT]
transport_url = fake:/
rpc_response_timeout = 600
service_down_time = 3600
api_paste_config = {directory}/paste.ini
state_path = {directory}
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = 0
enabled_backends = catena
scheduler_driver_init_wait_time = 1
default_log_levels = oslo_messaging=ERROR,alembic=ERROR,stevedore=ERROR,taskflow=ERROR
logging_context_format_string = %(asctime)s %(levelname)s %(name)s %(message)s
[database]
connection = sqlite:///{directory}/cinder.sqlite
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[catena]
volume_driver = catena_cinder.driver.CatenaDriver
catena_cluster_file = {cluster_file}
catena_nvme_address = {nvme_address}
catena_api_timeout = 300
max_over_subscription_ratio = 1000
"""
# Without Keystone's middleware, the headers of a request say who sends it.
PIPELINE = """
[composite:osapi_volume]
use = call:cinder.api:root_app_factory
/v3: v3
[pipeline:v3]
pipeline = request_id faults context api
[filter:request_id]
paste.filter_factory = cinder.api.middleware.request_id:RequestId.factory
[filter:faults]
paste.filter_factory = cinder.api.middleware.fault:FaultWrapper.factory
[filter:context]
paste.filter_factory = cinder.api.middleware.auth:CinderKeystoneContext.factory
[app:api]
paste.app_factory = cinder.api.v3.router:APIRouter.factory
"""
# As a service, the client may end the attachments of an instance, as Nova does.
HEADERS = {"Content-Type": "application/json", "OpenStack-API-Version": "volume 3.70",
           "X-User-Id": "user", "X-Project-Id": PROJECT_ID, "X-Roles": "admin,member,reader",
           "X-Service-Roles": "service"}


def install_driver(directory: Path) -> dict[str, str]:
    """Installs the driver from the checkout, and returns an environment that has it and Cinder."""
    root = get_package_root("python3-cinder", "python3-pip", "python3-wheel")
    environment = {**os.environ,
                   "PYTHONPATH": f"{root}/usr/lib/python3/dist-packages:{directory}/site"}
    source = shutil.copytree(REPOSITORY / "cinder-driver", directory / "source")
    run_program(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                "--disable-pip-version-check", "--no-cache-dir", "--target", directory / "site",
                source, env=environment, timeout=START_TIMEOUT_SECONDS)
    return environment


class CinderCloud:
    def __init__(self, directory: Path, cluster: Cluster) -> None:
        directory.mkdir()
        self.directory = directory
        self.environment = install_driver(directory)
        (directory / "paste.ini").write_text(PIPELINE)
        (directory / "cinder.conf").write_text(CONFIGURATION.format(
            directory=directory, cluster_file=cluster.cluster_file,
            nvme_address=cluster.get_node("gateway-1")["nvme_address"]))
        with open(directory / "log", "w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-P", Path(__file__).with_name("cinder_services.py"), directory],
                env=self.environment, stdout=log, stderr=log)

    def wait_until_ready(self) -> None:
        def has_port() -> bool:
            assert self.process.poll() is None, "Cinder has exited"
            return (self.directory / "port").exists()

        wait_until(has_port, "Cinder's API listens", START_TIMEOUT_SECONDS)
        wait_until(lambda: self.call("GET", "scheduler-stats/get_pools")["pools"],
                   "the scheduler knows the backend")

    def call(self, method: str, path: str, body: Any = None) -> Any:
        port = (self.directory / "port").read_text()
        request = urllib.request.Request(
            f"http://127.0.0.1:{port}/v3/{PROJECT_ID}/{path}",
            None if body is None else json.dumps(body).encode(), HEADERS, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=START_TIMEOUT_SECONDS) as response:
            return json.loads(response.read() or "null")

    def wait_for_status(self, kind: str, resource_id: str, expected_status: str | None) -> None:
        """`kind` is "volume" or "snapshot". A status of None means that it is deleted."""
        def has_status() -> bool:
            statuses = {entry["id"]: entry["status"]
                        for entry in self.call("GET", f"{kind}s/detail")[f"{kind}s"]}
            status = statuses.get(resource_id)
            assert status == expected_status or not str(status).startswith("error"), status
            return status == expected_status

        wait_until(has_status, f"{kind} {resource_id} is {expected_status}", 3 * TIMEOUT_SECONDS)

    def create_resource(self, kind: str, expected_status: str = "available", **fields: Any) -> str:
        resource_id: str = self.call("POST", f"{kind}s", {kind: fields})[kind]["id"]
        self.wait_for_status(kind, resource_id, expected_status)
        return resource_id

    def delete_resource(self, kind: str, resource_id: str) -> None:
        self.call("DELETE", f"{kind}s/{resource_id}")
        self.wait_for_status(kind, resource_id, None)

    def run_action(self, volume_id: str, action: str, expected_status: str, **fields: Any) -> None:
        self.call("POST", f"volumes/{volume_id}/action", {action: fields})
        self.wait_for_status("volume", volume_id, expected_status)
