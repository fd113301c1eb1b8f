"""The export of a connection that a crashed Cinder service has not terminated prevents no later
operation, and that of a running copy stays. A copy needs Glance or a backup service, so the tests
set its records and make its calls.
"""
import contextlib
import sqlite3
import sys
import uuid

import raw_nvme
from cinder_cloud import PROJECT_ID
from cluster import run_program
from harness import BLOCK_SIZE, make_block
from nvme_support import try_write

# Calls delete_volume during each kind of image copy, and after the last.
DELETION_DURING_IMAGE_COPY = """
import sys
from unittest import mock
from cinder import objects
objects.register_all()
from cinder import context, exception
from cinder.common import config
from cinder.volume import configuration, driver
from catena_cinder.driver import CatenaDriver

config.CONF(["--config-file", sys.argv[1]], project="cinder")
backend = configuration.Configuration(driver.volume_opts, config_group="catena")
catena = CatenaDriver(configuration=backend)
catena.do_setup(None)
volume = objects.Volume.get_by_id(context.get_admin_context(), sys.argv[2])

def delete_volume(*arguments):
    try:
        catena.delete_volume(volume)
        print("deleted")
    except exception.VolumeIsBusy:
        print("busy")

for name in ["copy_image_to_volume", "copy_image_to_encrypted_volume", "copy_volume_to_image"]:
    with mock.patch.object(driver.BaseVD, name, delete_volume):
        getattr(catena, name)(None, volume, None, None)
delete_volume()
"""


def connect_cinder_host(cloud, volume_id, status, gateway):
    cloud.update_record(volume_id, status=status)
    connector = {"host": f"host-of-{gateway}", "nqn": raw_nvme.HOST_NQN}
    reply = cloud.call("POST", f"volumes/{volume_id}/action",
                       {"os-initialize_connection": {"connector": connector}})
    return raw_nvme.Controller({"address": cloud.cluster.get_node(gateway)["nvme_address"],
                                "subsystem_nqn": reply["connection_info"]["data"]["target_nqn"]})


def interrupt_copy(cloud, volume_id, status, final_status):
    controller = connect_cinder_host(cloud, volume_id, status, "gateway-1")
    controller.write(make_block("a"))
    controller.close()
    cloud.update_record(volume_id, status=final_status)  # As a restarted service does.


def set_backup_record(cloud, **fields):
    fields = {"id": str(uuid.UUID(int=1)), "volume_id": str(uuid.UUID(int=2)), "deleted": 0,
              "user_id": "user", "project_id": PROJECT_ID, **fields}
    with contextlib.closing(sqlite3.connect(cloud.directory / "cinder.sqlite")) as database:
        database.execute(f"REPLACE INTO backups ({', '.join(fields)}) "
                         f"VALUES ({', '.join('?' * len(fields))})", tuple(fields.values()))
        database.commit()


def test_leftover_export_prevents_no_operation(cloud):
    downloaded_id = cloud.create_volume()
    interrupt_copy(cloud, downloaded_id, "downloading", "error")
    cloud.call("DELETE", f"volumes/{downloaded_id}")
    assert cloud.wait_for_result(downloaded_id, "deleting") == "deleted"

    volume_id = cloud.create_volume()
    snapshot_id = cloud.create_resource("snapshot", volume_id=volume_id)
    interrupt_copy(cloud, volume_id, "restoring-backup", "error_restoring")
    controller = connect_cinder_host(cloud, volume_id, "restoring-backup", "gateway-2")
    assert try_write(controller, make_block("b")) == "ok"

    cloud.update_record(volume_id, status="available")
    cloud.run_action(volume_id, "revert", "available", snapshot_id=snapshot_id)
    assert cloud.attach_volume(volume_id, "gateway-1").controller.read(BLOCK_SIZE) == bytes(
        BLOCK_SIZE)


def test_forced_deletion_keeps_the_export_of_a_running_copy(cloud):
    volume_id = cloud.create_volume()
    controller = connect_cinder_host(cloud, volume_id, "restoring-backup", "gateway-1")

    def check_deletion_is_refused():
        cloud.call("POST", f"volumes/{volume_id}/action", {"os-force_delete": {}})
        assert cloud.wait_for_result(volume_id, "deleting") == "available", (
            cloud.find_log_lines("ERROR"))
        assert try_write(controller, make_block("a")) == "ok"

    for field, status in [("volume_id", "creating"), ("temp_volume_id", "creating"),
                          ("restore_volume_id", "restoring")]:
        set_backup_record(cloud, status=status, **{field: volume_id})
        check_deletion_is_refused()
    set_backup_record(cloud, status="error", volume_id=volume_id)

    result = run_program(sys.executable, "-c", DELETION_DURING_IMAGE_COPY,
                         cloud.directory / "cinder.conf", volume_id, env=cloud.environment)
    assert result.stdout.split() == ["busy", "busy", "busy", "deleted"]


def test_exports_of_a_migration_and_an_instance_stay(cloud):
    volume_id = cloud.create_volume()
    snapshot_id = cloud.create_resource("snapshot", volume_id=volume_id)
    cloud.update_record(volume_id, migration_status="migrating")
    connect_cinder_host(cloud, volume_id, "available", "gateway-1")
    cloud.run_action(volume_id, "revert", "available", snapshot_id=snapshot_id)
    assert len(cloud.cluster.run_json("nvme", "list")) == 1

    attached_id = cloud.create_volume()
    cloud.attach_volume(attached_id, "gateway-1")
    connect_cinder_host(cloud, attached_id, "uploading", "gateway-2")
    exports = cloud.cluster.run_json("nvme", "list", f"volume-{attached_id}")
    assert [export["handover"] for export in exports] == [False, False]
