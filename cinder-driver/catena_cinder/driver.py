"""Cinder's driver interface. Set volume_driver = catena_cinder.driver.CatenaDriver."""

import contextlib
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any

from cinder import context as cinder_context
from cinder import exception, objects
from cinder.volume import configuration, driver, volume_types
from oslo_config import cfg

from .api_client import ApiClient, ApiError, ClusterFile, Json
from .backend import PRIVATE_SNAPSHOT_PREFIX, Backend, NewVolume, ignore_status, list_exports
from .connections import (EXPORT_HOST_KEY, FORMER_HOSTS_KEY, IS_REPEATED_KEY, describe_connection,
                          get_internal_host, is_internal_host, list_ended_hosts, list_former_hosts)
from .copies import CopyTracker
from .failed_creations import start_cleanup
from .limits import convert_qos_specs

GIB = 1 << 30
# Cinder's objects have no type annotations.
Context = Any
Snapshot = Any
Volume = Any

OPTIONS = [
    cfg.StrOpt("catena_cluster_file", default="/etc/cinder/catena/cluster.toml",
               help="A copy of the zone's cluster.toml, with its CA file and token."),
    cfg.StrOpt("catena_nvme_address",
               help="HOST:PORT at which each host reaches its own gateway. By default, the "
                    "nvme_address that the gateways have in the cluster file."),
    cfg.StrOpt("catena_tenant_prefix", default="openstack-",
               help="A project's tenant is named by this and the project's id."),
    cfg.IntOpt("catena_api_timeout", default=50, min=1,
               help="Seconds for which a request is repeated while no config leader answers."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@contextlib.contextmanager
def convert_errors() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        raise exception.VolumeBackendAPIException(data=str(error)) from error


def get_limits(volume_type_id: str | None, size_gib: int) -> dict[str, int]:
    qos = volume_type_id and volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    try:
        return convert_qos_specs(qos["specs"] if qos else {}, qos["consumer"] if qos else "",
                                 size_gib)
    except ValueError as error:
        raise exception.InvalidQoSSpecs(reason=str(error)) from error


class CatenaDriver(driver.VolumeDriver):  # type: ignore[misc]
    """Attaches volumes over NVMe/TCP, through a gateway on each host."""

    VERSION = "0.4.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._copies = CopyTracker()

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Context) -> None:
        path = Path(self.configuration.catena_cluster_file)
        try:
            cluster = ClusterFile.load(path)
            cluster.token_file.read_text()
            self._backend = Backend(ApiClient(cluster, self.configuration.catena_api_timeout))
        except (OSError, ValueError) as error:
            raise exception.InvalidInput(reason=f"catena_cluster_file={path}: {error}") from error
        configured_address = self.configuration.catena_nvme_address
        addresses = {configured_address} if configured_address else set(cluster.nvme_addresses)
        host, _, port = min(addresses, default="").rpartition(":")
        if len(addresses) != 1 or not host or not port.isdigit():
            raise exception.InvalidInput(reason="set catena_nvme_address to one HOST:PORT; found "
                                                f"{sorted(addresses)}")
        self._portal = (host.strip("[]"), port, "tcp")

    @convert_errors()
    def check_for_setup_error(self) -> None:
        self._backend.get_space()

    @convert_errors()
    def _update_volume_stats(self) -> None:
        total_bytes, free_bytes = self._backend.get_space()
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "catena",
            "vendor_name": "Catena",
            "driver_version": self.VERSION,
            "storage_protocol": "NVMe-TCP",
            "total_capacity_gb": round(total_bytes / GIB, 2),
            "free_capacity_gb": round(free_bytes / GIB, 2),
            "reserved_percentage": self.configuration.reserved_percentage,
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "QoS_support": True,
            "online_extend_support": True,
            "multiattach": False,
            "shared_targets": False,
            # Cinder would also skip the zeroes of a copy through encryption, which reads as noise.
            "sparse_copy_volume": False,
        }

    @convert_errors()
    def create_volume(self, volume: Volume) -> None:
        self._backend.create_volume(self._describe_new_volume(volume))

    @convert_errors()
    def extend_volume(self, volume: Volume, new_size: int) -> None:
        self._backend.update_volume(volume.name, {
            "size_bytes": new_size * GIB, **get_limits(volume.volume_type_id, new_size)})

    @convert_errors()
    def retype(self, context: Context, volume: Volume, new_type: Any, diff: Json,
               host: Json) -> bool:
        self._backend.update_volume(volume.name, get_limits(new_type["id"], volume.size))
        return True

    @convert_errors()
    def delete_volume(self, volume: Volume) -> None:
        if not volume.host:  # Cinder has rescheduled its creation.
            start_cleanup(self._backend, volume.id, volume.name)
            return
        if volume.source_volid and not volume.launched_at:  # Its creation has failed.
            with contextlib.suppress(exception.VolumeNotFound):
                source = objects.Volume.get_by_id(cinder_context.get_admin_context(),
                                                  volume.source_volid)
                self._backend.delete_snapshot(source.name, PRIVATE_SNAPSHOT_PREFIX + volume.name)
        self._delete_leftover_exports(volume)
        try:
            self._backend.delete_volume(volume.name)
        except ApiError as error:
            if error.status != HTTPStatus.UNPROCESSABLE_ENTITY:
                raise
            raise exception.VolumeIsBusy(volume_name=f"{volume.name}: {error}") from error

    @convert_errors()
    def create_snapshot(self, snapshot: Snapshot) -> None:
        self._backend.create_snapshot(snapshot.volume_name, snapshot.name)

    @convert_errors()
    def delete_snapshot(self, snapshot: Snapshot) -> None:
        self._backend.delete_snapshot(snapshot.volume_name, snapshot.name)

    @convert_errors()
    def revert_to_snapshot(self, context: Context, volume: Volume, snapshot: Snapshot) -> None:
        self._delete_leftover_exports(volume)
        self._backend.revert_snapshot(volume.name, snapshot.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A revert is atomic, and a later snapshot would prevent it."""
        return False

    @convert_errors()
    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        self._backend.clone_snapshot(snapshot.volume_name, snapshot.name,
                                     self._describe_new_volume(volume))

    @convert_errors()
    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        self._backend.clone_volume(src_vref.name, self._describe_new_volume(volume))

    def copy_image_to_volume(self, context: Context, volume: Volume, *arguments: Any,
                             **options: Any) -> Any:
        with self._copies.track_image_copy(volume):
            return super().copy_image_to_volume(context, volume, *arguments, **options)

    def copy_image_to_encrypted_volume(self, context: Context, volume: Volume, *arguments: Any,
                                       **options: Any) -> Any:
        with self._copies.track_image_copy(volume):
            return super().copy_image_to_encrypted_volume(context, volume, *arguments, **options)

    def copy_volume_to_image(self, context: Context, volume: Volume, *arguments: Any,
                             **options: Any) -> Any:
        with self._copies.track_image_copy(volume):
            return super().copy_volume_to_image(context, volume, *arguments, **options)

    def validate_connector(self, connector: Json) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    @convert_errors()
    def initialize_connection(self, volume: Volume, connector: Json) -> Json:
        connection = describe_connection(volume, connector)
        if connection.is_for_instance:
            # A forced detach would take a leftover for the export of its connector.
            self._delete_leftover_exports(volume)
        export = self._backend.create_export(
            volume.name, connection.export_host, is_new=connection.is_new,
            # A copy takes the volume from the export that an interrupted copy has left.
            may_take_over=connection.is_for_instance or bool(self._list_copy_hosts(volume)))
        if connection.is_repeated:
            # Its termination then ends this export instead of the attachment's.
            self._backend.create_export(volume.name, get_internal_host(connector["host"]),
                                        may_take_over=False)
            connector[IS_REPEATED_KEY] = "true"
        if former_hosts := list_former_hosts(volume):
            connector[FORMER_HOSTS_KEY] = " ".join(former_hosts)
        connector[EXPORT_HOST_KEY] = connection.export_host
        return self._describe_export(export)

    @convert_errors()
    def terminate_connection(self, volume: Volume, connector: Json | None, **options: Any) -> None:
        """A forced detach has no connector, and ends the attachments of all hosts."""
        if not connector:
            self._backend.delete_exports(volume.name, None)
            return
        with ignore_status(HTTPStatus.NOT_FOUND):
            exports = list_exports(self._backend.get_volume(volume.name))
            for host in list_ended_hosts(volume, connector, [entry["host"] for entry in exports]):
                self._backend.delete_exports(volume.name, host)

    @convert_errors()
    def initialize_connection_snapshot(self, snapshot: Snapshot, connector: Json,
                                       **options: Any) -> Json:
        return self._describe_export(
            self._backend.create_export(snapshot.volume_name, connector["host"], snapshot.name))

    @convert_errors()
    def terminate_connection_snapshot(self, snapshot: Snapshot, connector: Json | None,
                                      **options: Any) -> None:
        self._backend.delete_exports(snapshot.volume_name, connector["host"] if connector else None,
                                     snapshot.name)

    # Cinder requires the next three. An export belongs to one connection, and the zone keeps it.

    def create_export(self, context: Context, volume: Volume, connector: Json) -> None:
        pass

    def ensure_export(self, context: Context, volume: Volume) -> None:
        pass

    def remove_export(self, context: Context, volume: Volume) -> None:
        pass

    def _list_copy_hosts(self, volume: Volume) -> list[str]:
        """Returns the hosts of the volume's exports if all are for Cinder's own copies. An
        attachment that was updated during a copy has such an export too."""
        hosts = [entry["host"] for entry in list_exports(self._backend.get_volume(volume.name))]
        is_attached = any(entry.attach_status != "reserved" for entry in volume.volume_attachment)
        return hosts if not is_attached and all(map(is_internal_host, hosts)) else []

    def _delete_leftover_exports(self, volume: Volume) -> None:
        """A service that crashes during a copy never terminates its connection."""
        with ignore_status(HTTPStatus.NOT_FOUND):
            hosts = self._list_copy_hosts(volume)
            if hosts and not self._copies.has_running_copy(volume):
                for host in hosts:
                    self._backend.delete_exports(volume.name, host)

    def _describe_export(self, export: Json) -> Json:
        return {"driver_volume_type": "nvmeof",
                "data": {"target_nqn": export["subsystem_nqn"], "portals": [self._portal],
                         "vol_uuid": export["namespace_uuid"], "discard": True}}

    def _describe_new_volume(self, volume: Volume) -> NewVolume:
        return NewVolume(volume.name, volume.size * GIB,
                         self.configuration.catena_tenant_prefix + volume.project_id,
                         get_limits(volume.volume_type_id, volume.size))
