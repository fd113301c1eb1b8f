"""Plain HTTP access to the admin API and the metrics of a local cluster."""

import http.client
import json
import ssl
import tomllib
import urllib.request
from dataclasses import dataclass
from email.message import Message
from typing import Any

from cluster import TIMEOUT_SECONDS, Cluster


@dataclass
class Response:
    status: int
    headers: Message
    text: str

    def parse_json(self) -> Any:
        return json.loads(self.text)


class AdminApi:
    def __init__(self, cluster: Cluster) -> None:
        settings = tomllib.loads(cluster.cluster_file.read_text())
        self.cluster = cluster
        self.token = (cluster.directory / settings["admin_token_file"]).read_text().strip()
        self.context = ssl.create_default_context(cafile=cluster.directory / settings["ca_file"])

    def get_address(self, is_leader: bool = True) -> str:
        """Returns the admin address of the leader, or of another replica."""
        leader = self.cluster.get_status()["config"]["leader"]
        return next(str(node["admin_address"]) for node in self.cluster.ps("config")
                    if (node["id"] == leader) == is_leader)

    def connect(self, address: str | None = None) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(address or self.get_address(), context=self.context,
                                           timeout=TIMEOUT_SECONDS)

    def send(self, method: str, target: str, body: Any = None, address: str | None = None,
             authorization: str | None = None, headers: dict[str, str] | None = None) -> Response:
        connection = self.connect(address)
        headers = {"Authorization": f"Bearer {self.token}" if authorization is None
                   else authorization, **(headers or {})}
        connection.request(method, target, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        text = response.read().decode()
        connection.close()
        return Response(response.status, response.headers, text)


def scrape_metrics(node: dict[str, Any]) -> str:
    """Returns the Prometheus text of `node`, an element of `catena dev ps`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=TIMEOUT_SECONDS) as reply:
        return str(reply.read().decode())
