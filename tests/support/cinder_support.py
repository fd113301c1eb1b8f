"""Cinder services for which the test makes Nova's calls."""
import contextlib
import sqlite3
import urllib.error

import raw_nvme
from cinder_cloud import CinderCloud
from harness import convert_setup_errors, require_condition, wait_until

INSTANCE_ID = "11111111-1111-1111-1111-111111111111"
STATUS_TIMEOUT = 90


class Attachment:
    """The attachment of a volume to an instance on the host of `gateway`."""

    def __init__(self, cloud, volume_id, gateway):
        self.cloud = cloud
        self.connector = {"host": f"host-of-{gateway}", "nqn": raw_nvme.HOST_NQN}
        attachment = cloud.call("POST", "attachments", {"attachment": {
            "volume_uuid": volume_id, "instance_uuid": INSTANCE_ID,
            "connector": self.connector}})["attachment"]
        self.path = f"attachments/{attachment['id']}"
        self.export = {"address": cloud.cluster.get_node(gateway)["nvme_address"],
                       "subsystem_nqn": attachment["connection_info"]["target_nqn"]}
        self.controller = raw_nvme.Controller(self.export)
        cloud.call("POST", f"{self.path}/action", {"os-complete": None})

    def detach(self):
        self.controller.close()
        self.cloud.call("DELETE", self.path)


class Cloud(CinderCloud):
    def __init__(self, directory, cluster):
        super().__init__(directory, cluster)
        self.cluster = cluster

    def create_volume(self, **fields):
        with convert_setup_errors():
            return self.create_resource("volume", **{"size": 1, **fields})

    def attach_volume(self, volume_id, gateway):
        return Attachment(self, volume_id, gateway)

    def get_volume(self, volume_id):
        """Returns None if the volume is deleted."""
        try:
            return self.call("GET", f"volumes/{volume_id}")["volume"]
        except urllib.error.HTTPError as error:
            require_condition(error.code == 404, f"GET of volume_id={volume_id} failed: {error}")
            return None

    def wait_for_result(self, volume_id, transient_status):
        """Returns the volume's next status, or "deleted"."""
        def get_status():
            return (self.get_volume(volume_id) or {"status": "deleted"})["status"]

        require_condition(wait_until(lambda: get_status() != transient_status, STATUS_TIMEOUT),
                          f"volume_id={volume_id} is {transient_status} after {STATUS_TIMEOUT} s")
        return get_status()

    def update_record(self, volume_id, **fields):
        """Changes the volume in Cinder's database."""
        assignments = ", ".join(f"{name} = ?" for name in fields)
        with contextlib.closing(sqlite3.connect(self.directory / "cinder.sqlite")) as database:
            database.execute(f"UPDATE volumes SET {assignments} WHERE id = ?",
                             (*fields.values(), volume_id))
            database.commit()

    def find_log_lines(self, text):
        return [line for line in (self.directory / "log").read_text().splitlines() if text in line]
