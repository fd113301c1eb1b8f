"""A connection to the admin API, for scenarios that a command would be too slow for."""

import http.client
import itertools
import json
import ssl
import time
from typing import Any

from local_cluster import LocalCluster

TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.02


def create_headers(cluster: LocalCluster) -> dict[str, str]:
    token = (cluster.directory / "operator" / "admin.token").read_text().strip()
    return {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}


def create_connection(cluster: LocalCluster, replica: str,
                      timeout_seconds: float) -> http.client.HTTPSConnection:
    context = ssl.create_default_context(cafile=cluster.directory / "operator" / "ca.pem")
    return http.client.HTTPSConnection(cluster.nodes[replica]["admin_address"],
                                       timeout=timeout_seconds, context=context)


class AdminConnection:
    def __init__(self, cluster: LocalCluster, replicas: list[str] | None = None) -> None:
        self.headers = create_headers(cluster)
        self.connections = itertools.cycle([
            create_connection(cluster, replica, TIMEOUT_SECONDS)
            for replica in replicas or [cluster.get_leader(), *cluster.list_nodes("config")]])
        self.connection = next(self.connections)

    def set_expected_id(self, expected_id: int) -> None:
        """After a rebuild, the API refuses a change of a volume or tenant without it."""
        self.headers["Catena-Expected-Id"] = str(expected_id)

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        """Return the reply, or None after a failure, which also selects another replica."""
        try:
            self.connection.request(method, path, body and json.dumps(body), self.headers)
            response = self.connection.getresponse()
            text = response.read()
            if response.status == http.HTTPStatus.OK:
                return json.loads(text)
        except (OSError, http.client.HTTPException):
            pass
        self.connection.close()
        self.connection = next(self.connections)
        time.sleep(RETRY_DELAY_SECONDS)
        return None
