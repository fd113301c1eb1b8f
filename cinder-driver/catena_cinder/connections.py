"""Chooses the export for each connection. Cinder names neither its attachment nor its purpose."""

import hashlib
import re
from dataclasses import dataclass
from typing import Any

from .api_client import Json

# Cinder stores the connector with an attachment, and passes it again to end the connection.
EXPORT_HOST_KEY = "catena_export_host"
IS_REPEATED_KEY = "catena_is_repeated"
FORMER_HOSTS_KEY = "catena_former_hosts"  # Separated by spaces.
ATTACHMENT_STATUSES = {"reserved", "attaching", "in-use", "detaching"}


@dataclass(frozen=True)
class Connection:
    export_host: str
    is_for_instance: bool
    is_new: bool  # An existing export of `export_host` is left over from a failed connection.
    # It updates an attachment, or is a further connection that will be terminated by itself.
    is_repeated: bool = False


def get_internal_host(host: str) -> str:
    """Returns the name under which Cinder itself connects from `host`, as to upload an image."""
    return "cinder-" + hashlib.sha256(host.encode()).hexdigest()[:16]


def is_internal_host(export_host: str) -> bool:
    return re.fullmatch("cinder-[0-9a-f]{16}", export_host) is not None


def count_attachments(volume: Any, host: str) -> int:
    return sum(bool(attachment.connector) and attachment.connector.get("host") == host
               for attachment in volume.volume_attachment)


def describe_connection(volume: Any, connector: Json) -> Connection:
    """An attachment has no connector before its first connection, nor ever with Nova's former
    calls. Cinder's own connections have a status of their own, such as "uploading"."""
    host = connector["host"]
    states = {attachment.attach_status for attachment in volume.volume_attachment
              if not attachment.connector}
    is_attached = count_attachments(volume, host) > 0
    # The reservation of a volume that is attached to `host` is for another host, or is stale.
    is_reserved = "reserved" in states and not is_attached
    if not is_reserved and volume.status not in ATTACHMENT_STATUSES:
        return Connection(get_internal_host(host), is_for_instance=False, is_new=True)
    return Connection(host, is_for_instance=True, is_new=not is_attached and states <= {"reserved"},
                      is_repeated=is_attached and not states)


def list_former_hosts(volume: Any) -> list[str]:
    """Returns the hosts of the attachment that a connection may update. Cinder overwrites its
    connector without terminating it, and updates only a volume's single attachment."""
    if len(volume.volume_attachment) != 1:
        return []
    connector = volume.volume_attachment[0].connector
    if not connector:
        return []
    return sorted({connector["host"], *connector.get(FORMER_HOSTS_KEY, "").split()})


def list_ended_hosts(volume: Any, connector: Json, export_hosts: list[str]) -> list[str]:
    """Returns the hosts of the exports that end with the connection."""
    host = connector["host"]
    stored_connectors = [attachment.connector for attachment in volume.volume_attachment
                         if (attachment.connector or {}).get("host") == host]
    ended_hosts = []
    if uses_internal_export(volume, connector, export_hosts):
        ended_hosts.append(get_internal_host(host))
        # An attachment that was updated during a copy has that export too.
        if EXPORT_HOST_KEY not in connector or connector not in stored_connectors:
            return ended_hosts
    if len(stored_connectors) <= 1:  # Otherwise another attachment still uses the export.
        ended_hosts += list_attachment_hosts(volume, host, export_hosts)
        # The connector of a forced detach is the caller's, without the keys of this driver.
        connector = {**next(iter(stored_connectors), {}), **connector}
    for former_host in connector.get(FORMER_HOSTS_KEY, "").split():
        if count_attachments(volume, former_host) == 0:
            ended_hosts += list_attachment_hosts(volume, former_host, export_hosts)
    return list(dict.fromkeys(ended_hosts))


def list_attachment_hosts(volume: Any, host: str, export_hosts: list[str]) -> list[str]:
    """Includes the export of a repeated connection, unless a copy may be using that."""
    internal_host = get_internal_host(host)
    is_unused = internal_host in export_hosts and volume.status in ATTACHMENT_STATUSES
    return [host, internal_host] if is_unused else [host]


def uses_internal_export(volume: Any, connector: Json, export_hosts: list[str]) -> bool:
    internal_host = get_internal_host(connector["host"])
    if EXPORT_HOST_KEY in connector:
        return bool(connector[EXPORT_HOST_KEY] == internal_host)
    return internal_host in export_hosts and not any(
        (attachment.connector or {}).get(IS_REPEATED_KEY)
        for attachment in volume.volume_attachment)
