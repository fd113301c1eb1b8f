"""A client of Catena's admin API, which follows the leader and repeats requests safely."""

import http.client
import json
import ssl
import time
import tomllib
import urllib.parse
import uuid
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# A replica answers every request within 15 s, unless it hangs.
ATTEMPT_TIMEOUT_SECONDS = 20.0
RETRY_DELAY_SECONDS = 0.25
RETRIED_STATUSES = {HTTPStatus.TEMPORARY_REDIRECT, HTTPStatus.SERVICE_UNAVAILABLE,
                    HTTPStatus.GATEWAY_TIMEOUT}


class ApiError(Exception):
    """`status` is GATEWAY_TIMEOUT if the request may have taken effect."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class PendingError(ApiError):
    """The request is committed, and takes effect once the volume's chain works."""

    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.GATEWAY_TIMEOUT, message)


@dataclass(frozen=True)
class ClusterFile:
    """The operator's cluster.toml."""

    admin_addresses: list[str]
    ca_file: Path
    token_file: Path
    nvme_addresses: list[str]

    @classmethod
    def load(cls, path: Path) -> "ClusterFile":
        """Raises OSError, or ValueError for an invalid file."""
        settings = tomllib.loads(path.read_text())
        try:
            return cls(settings["admin_addresses"], path.parent / settings["ca_file"],
                       path.parent / settings["admin_token_file"],
                       [gateway["nvme_address"] for gateway in settings.get("gateways", [])
                        if "nvme_address" in gateway])
        except KeyError as error:
            raise ValueError(f"missing key {error}") from error


def format_path(*segments: str, **query: object) -> str:
    """Returns the path of an API resource. No segment can change its structure."""
    path = "/".join(urllib.parse.quote(segment, safe="") for segment in segments)
    return f"/v1/{path}" + (f"?{urllib.parse.urlencode(query)}" if query else "")


def parse_error(status: int, body: bytes) -> tuple[str, str]:
    """Returns the code and the message."""
    try:
        error = json.loads(body)
        return str(error["code"]), str(error["message"])
    except (ValueError, KeyError, TypeError):
        return "", f"status {status}: {body[:200]!r}"


class ApiClient:
    """May be used by several threads."""

    def __init__(self, cluster: ClusterFile, timeout_seconds: float) -> None:
        self._cluster = cluster
        self._timeout_seconds = timeout_seconds
        self._tls_context = ssl.create_default_context(cafile=cluster.ca_file)
        self._leader_address = cluster.admin_addresses[0]

    def call(self, method: str, path: str, body: Json | None = None,
             expected_id: int | None = None, waits_if_pending: bool = True) -> Json:
        """Repeats the request until a leader has finished it. A change takes effect at most
        once."""
        # The token is read each time, so that its rotation needs no restart.
        headers = {"Authorization": f"Bearer {self._cluster.token_file.read_text().strip()}",
                   "Catena-Caller": "cinder", "Catena-Idempotency-Key": uuid.uuid4().hex}
        if expected_id is not None:
            headers["Catena-Expected-Id"] = str(expected_id)
        deadline = time.monotonic() + self._timeout_seconds
        address = self._leader_address
        pending_error = None
        while True:
            try:
                status, location, text = self._send_request(address, method, path, body, headers)
            except (OSError, http.client.HTTPException) as error:
                location, cause = "", f"{address}: {error}"
            else:
                if status == HTTPStatus.OK:
                    self._leader_address = address
                    return dict(json.loads(text))
                code, cause = parse_error(status, text)
                if status not in RETRIED_STATUSES:
                    raise ApiError(status, cause)
                if code == "pending":
                    pending_error = PendingError(cause)
            has_timed_out = time.monotonic() > deadline
            if pending_error and (has_timed_out or not waits_if_pending):
                raise pending_error
            if has_timed_out:
                raise ApiError(HTTPStatus.GATEWAY_TIMEOUT, f"no config leader has finished "
                               f"{method} {path} in {self._timeout_seconds} s: {cause}")
            time.sleep(RETRY_DELAY_SECONDS)
            address = self._choose_next_address(address, location)

    def _send_request(self, address: str, method: str, path: str, body: Json | None,
                      headers: dict[str, str]) -> tuple[int, str, bytes]:
        """Returns the status, the header Location and the body."""
        connection = http.client.HTTPSConnection(address, context=self._tls_context,
                                                 timeout=ATTEMPT_TIMEOUT_SECONDS)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.getheader("Location", ""), response.read()
        finally:
            connection.close()

    def _choose_next_address(self, address: str, location: str) -> str:
        """The token goes only to the addresses of the cluster file."""
        addresses = self._cluster.admin_addresses
        leader = urllib.parse.urlsplit(location).netloc
        if leader in addresses:
            return leader
        return addresses[(addresses.index(address) + 1) % len(addresses)]
