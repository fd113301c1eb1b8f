"""Deletes what a failed creation has left, once no other attempt can use it."""

import logging
import threading
import time
from http import HTTPStatus

from cinder import context, exception, objects

from .api_client import ApiError
from .backend import Backend

LOG = logging.getLogger(__name__)
POLL_INTERVAL_SECONDS = 2


def is_abandoned(volume_id: str) -> bool | None:
    """Returns whether all attempts have failed, or None while Cinder makes another."""
    try:
        volume = objects.Volume.get_by_id(context.get_admin_context(), volume_id)
    except exception.VolumeNotFound:
        return True
    # With a host, that host's driver is responsible for it, and may use the same zone.
    return None if volume.status == "creating" else not volume.host


def run_cleanup(backend: Backend, volume_id: str, name: str) -> None:
    while (must_delete := is_abandoned(volume_id)) is not False:
        try:
            if must_delete:
                backend.delete_volume(name)
                return
        except ApiError as error:
            LOG.warning("cannot delete %s, which a failed creation has left: %s", name, error)
            if error.status != HTTPStatus.GATEWAY_TIMEOUT:
                return
        time.sleep(POLL_INTERVAL_SECONDS)


def start_cleanup(backend: Backend, volume_id: str, name: str) -> None:
    """Cinder asks for the deletion after it has started the next attempt, which may adopt the
    volume. So the deletion waits for the outcome."""
    threading.Thread(target=run_cleanup, args=(backend, volume_id, name), daemon=True).start()
