"""Tells whether Cinder is copying a volume. A forced deletion overwrites the volume's status."""

import contextlib
from collections.abc import Iterator
from typing import Any

from cinder import context, objects

BACKUP_STATUSES_BY_FIELD = {"volume_id": "creating", "temp_volume_id": "creating",
                            "restore_volume_id": "restoring"}


class CopyTracker:
    def __init__(self) -> None:
        self._image_copy_volume_ids: list[str] = []  # Of the copies in this process.

    @contextlib.contextmanager
    def track_image_copy(self, volume: Any) -> Iterator[None]:
        self._image_copy_volume_ids.append(volume.id)
        try:
            yield
        finally:
            self._image_copy_volume_ids.remove(volume.id)

    def has_running_copy(self, volume: Any) -> bool:
        """A restarted service ends the records of its backups; an admin, that of a migration."""
        if volume.id in self._image_copy_volume_ids or volume.migration_status == "migrating":
            return True
        admin_context = context.get_admin_context()
        return any(objects.BackupList.get_all(admin_context, {field: volume.id, "status": status})
                   for field, status in BACKUP_STATUSES_BY_FIELD.items())
