"""Runs Debian's Cinder API, scheduler and volume service in this process, until it is killed.

Usage: cinder_services.py DIRECTORY. It reads DIRECTORY/cinder.conf, and writes the API's port to
DIRECTORY/port. The packages must be on PYTHONPATH.
"""

import sys
from pathlib import Path

import eventlet


def run_services(directory: Path) -> None:
    # Cinder's modules must be imported after the patch, and its objects registered before the rest.
    eventlet.monkey_patch()
    from cinder import objects
    objects.register_all()
    from cinder import coordination, rpc, service
    from cinder.common import config
    from cinder.db import migration
    from oslo_log import log

    config.CONF(["--config-file", str(directory / "cinder.conf")], project="cinder")
    log.setup(config.CONF, "cinder")
    migration.db_sync()
    rpc.init(config.CONF)
    coordination.COORDINATOR.start()
    service.Service.create(binary="cinder-scheduler").start()
    service.Service.create(host="test@catena", binary="cinder-volume",
                           service_name="catena").start()
    api = service.WSGIService("osapi_volume")
    api.start()
    (directory / "port.new").write_text(str(api.port))
    (directory / "port.new").rename(directory / "port")
    eventlet.Event().wait()


if __name__ == "__main__":
    run_services(Path(sys.argv[1]))
