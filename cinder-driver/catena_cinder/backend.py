"""The driver's operations in Catena's terms. Each is safe to repeat, also after a crash."""

import contextlib
import hashlib
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from http import HTTPStatus

from .api_client import ApiClient, ApiError, Json, PendingError, format_path

COPY_COUNT = 3
# A gateway reports the end of a deleted export's client within about a second.
DETACH_TIMEOUT_SECONDS = 30.0
# Of the snapshots that the driver takes to clone a volume.
PRIVATE_SNAPSHOT_PREFIX = "clone-"
SHARED_SNAPSHOT_PREFIX = PRIVATE_SNAPSHOT_PREFIX + "shared-"


@dataclass(frozen=True)
class NewVolume:
    name: str
    size_bytes: int
    tenant: str
    limits: dict[str, int]

    def get_request_fields(self, source: str = "") -> Json:
        """With the same request_id, the API accepts the volume of an earlier attempt."""
        return {"size_bytes": self.size_bytes, "tenant": self.tenant, **self.limits,
                "request_id": derive_request_id(f"{self.name} {self.size_bytes} {source}")}


def derive_request_id(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:8]) | 1


def list_exports(volume: Json, snapshot: str = "") -> list[Json]:
    return [export for export in volume["nvme_exports"] if export["snapshot"] == snapshot]


@contextlib.contextmanager
def ignore_status(status: HTTPStatus) -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.status != status:
            raise


class Backend:
    def __init__(self, api: ApiClient) -> None:
        self._api = api

    def get_space(self) -> tuple[int, int]:
        """Returns the total and the free bytes that volumes can use."""
        space = self._api.call("GET", format_path("status"))["space"]
        free_bytes = max(space["free_bytes"] - space["reserved_bytes"], 0)
        return space["capacity_bytes"] // COPY_COUNT, free_bytes // COPY_COUNT

    def get_volume(self, name: str) -> Json:
        return self._api.call("GET", format_path("volumes", name))

    def create_volume(self, volume: NewVolume) -> None:
        self._create_in_tenant(volume.tenant, format_path("volumes"),
                               {"name": volume.name, **volume.get_request_fields()})

    def update_volume(self, name: str, fields: dict[str, int]) -> None:
        """A growth that is committed succeeds, because nothing undoes it. The size is a minimum:
        an extension that Cinder saw fail may have taken effect."""
        volume = self.get_volume(name)
        if "size_bytes" in fields:
            fields = {**fields, "size_bytes": max(fields["size_bytes"], volume["size_bytes"],
                                                  volume["pending_size_bytes"])}
        with contextlib.suppress(PendingError):
            # Nova reads the size of an attached volume next.
            self._change_volume(volume, "PATCH", body=fields,
                                waits_if_pending=bool(list_exports(volume)))

    def delete_volume(self, name: str) -> None:
        """Fails with UNPROCESSABLE_ENTITY if the volume is in use. A deletion that is committed
        succeeds."""
        deadline = time.monotonic() + DETACH_TIMEOUT_SECONDS
        with ignore_status(HTTPStatus.NOT_FOUND), contextlib.suppress(PendingError):
            volume = self.get_volume(name)
            while not list_exports(volume) and time.monotonic() < deadline:
                with ignore_status(HTTPStatus.UNPROCESSABLE_ENTITY):
                    self._change_volume(volume, "DELETE", waits_if_pending=False)
                    return
                time.sleep(1)
            self._change_volume(volume, "DELETE", waits_if_pending=False)

    def create_snapshot(self, name: str, snapshot: str) -> None:
        self._change_volume(self.get_volume(name), "POST", "snapshots",
                            body={"snapshot": snapshot, "request_id": derive_request_id(snapshot)})

    def delete_snapshot(self, name: str, snapshot: str) -> None:
        """Its clones keep working."""
        with ignore_status(HTTPStatus.NOT_FOUND):
            self.delete_exports(name, None, snapshot)
            self._change_volume(self.get_volume(name), "DELETE", "snapshots", snapshot)

    def revert_snapshot(self, name: str, snapshot: str) -> None:
        self._delete_snapshots(name, PRIVATE_SNAPSHOT_PREFIX)
        self._change_volume(self.get_volume(name), "POST", "snapshots", snapshot, "revert", body={})

    def clone_snapshot(self, name: str, snapshot: str, clone: NewVolume) -> None:
        """The snapshot may be larger than Cinder knows; see update_volume."""
        sizes = [entry["size_bytes"] for entry in self._list_snapshots(name)
                 if entry["name"] == snapshot]
        clone = replace(clone, size_bytes=max([clone.size_bytes, *sizes]))
        source = name if snapshot.startswith(PRIVATE_SNAPSHOT_PREFIX) else f"{name}@{snapshot}"
        self._create_in_tenant(
            clone.tenant, format_path("volumes", name, "snapshots", snapshot, "clone"),
            {"new_name": clone.name, **clone.get_request_fields(source)},
            self.get_volume(name)["id"])

    def clone_volume(self, name: str, clone: NewVolume) -> None:
        """A volume has at most 128 snapshots, and an image in Cinder's cache has more clones. So
        those of a detached volume share one, until it is attached or written in another way."""
        volume = self.get_volume(name)
        if not list_exports(volume) and not volume["attached_gateways"]:
            position = self._api.call("GET", format_path("volumes", name, "position"))
            # A config leader of version 0.3.0 has only the bytes, which miss trims.
            version = position.get("content_version", position["written_bytes"])
            snapshot = f"{SHARED_SNAPSHOT_PREFIX}{version}"
            with ignore_status(HTTPStatus.NOT_FOUND):  # An attachment has just deleted it.
                self.create_snapshot(name, snapshot)
                self.clone_snapshot(name, snapshot, clone)
                return
        snapshot = PRIVATE_SNAPSHOT_PREFIX + clone.name
        try:
            self.create_snapshot(name, snapshot)
            self.clone_snapshot(name, snapshot, clone)
        finally:
            self.delete_snapshot(name, snapshot)

    def create_export(self, name: str, host: str, snapshot: str = "", *, is_new: bool = False,
                      may_take_over: bool = True) -> Json:
        """Cinder attaches a volume to a second host only to move its instance there, so that
        export gets a handover. With `is_new` it replaces an existing export, which may lack the
        handover or be outdated."""
        # The export is created last, so that no other step can fail after it.
        if not snapshot:
            self._delete_snapshots(name, SHARED_SNAPSHOT_PREFIX)
        volume = self.get_volume(name)
        exports = {export["host"]: export for export in list_exports(volume, snapshot)}
        if is_new and host in exports:
            del exports[host]
            self.delete_exports(name, host, snapshot)
        return exports.get(host) or self._change_volume(
            volume, "PUT", "nvme-exports", host,
            body={"snapshot": snapshot,
                  "handover": may_take_over and bool(exports) and not snapshot})

    def delete_exports(self, name: str, host: str | None, snapshot: str = "") -> None:
        """Without `host`, deletes all. No deleted export can write once this returns."""
        with ignore_status(HTTPStatus.NOT_FOUND):
            volume = self.get_volume(name)
            # Without an export, the request still waits for the effect of an earlier attempt.
            all_hosts = [export["host"] for export in list_exports(volume, snapshot)] or ["none"]
            for target in all_hosts if host is None else [host]:
                self._change_volume(volume, "DELETE", "nvme-exports", target, snapshot=snapshot)

    def _list_snapshots(self, name: str) -> list[Json]:
        return list(self._api.call("GET", format_path("volumes", name, "snapshots"))["snapshots"])

    def _delete_snapshots(self, name: str, prefix: str) -> None:
        for entry in self._list_snapshots(name):
            if entry["name"].startswith(prefix):
                self.delete_snapshot(name, entry["name"])

    def _change_volume(self, volume: Json, method: str, *segments: str, body: Json | None = None,
                       waits_if_pending: bool = True, **query: object) -> Json:
        return self._api.call(method, format_path("volumes", volume["name"], *segments, **query),
                              body, volume["id"], waits_if_pending)

    def _create_in_tenant(self, tenant: str, path: str, body: Json,
                          expected_id: int | None = None) -> None:
        """Creates the tenant only if it is missing, because that would clear its quota."""
        with ignore_status(HTTPStatus.NOT_FOUND):
            self._api.call("POST", path, body, expected_id)
            return
        tenants = self._api.call("GET", format_path("tenants"))["tenants"]
        if all(entry["name"] != tenant for entry in tenants):
            self._api.call("PUT", format_path("tenants", tenant), {})
        self._api.call("POST", path, body, expected_id)
