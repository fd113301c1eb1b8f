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


class AdminConnection:
    def __init__(self, cluster: LocalCluster) -> None:
        directory = cluster.directory / "operator"
        token = (directory / "admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        self.connections = itertools.cycle([
            http.client.HTTPSConnection(cluster.nodes[replica]["admin_address"],
                                        timeout=TIMEOUT_SECONDS, context=context)
            for replica in [cluster.get_leader(), *cluster.list_nodes("config")]])
        self.connection = next(self.connections)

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
