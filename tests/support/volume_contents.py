"""The expected content of the volumes of an upgrade fixture, as a list of writes."""

from dataclasses import dataclass, field
from typing import Any

SECTOR_SIZE = 512
BLOCK_SIZE = 4096
ZERO_TAG = 0  # The tag of a trim.
# A volume up to this size is read whole. Of a larger one, only the written blocks are read.
MAX_FULL_READ_SIZE = 32 << 20


def make_data(volume: str, offset: int, length: int, tag: int) -> bytes:
    """Returns compressible data in which each sector names its volume, its index and `tag`."""
    if tag == ZERO_TAG:
        return bytes(length)
    return b"".join(f"{volume} {tag} {index}".encode().ljust(SECTOR_SIZE, b".")
                    for index in range(offset // SECTOR_SIZE, (offset + length) // SECTOR_SIZE))


@dataclass
class VolumeContents:
    name: str
    # Each write is [offset, length, tag].
    acknowledged_writes: list[list[int]] = field(default_factory=list)
    unacknowledged_writes: list[list[int]] = field(default_factory=list)

    def write(self, handle: Any, offset: int, length: int, tag: int) -> None:
        if tag == ZERO_TAG:
            handle.trim(length, offset)
        else:
            handle.pwrite(make_data(self.name, offset, length, tag), offset)
        self.acknowledged_writes.append([offset, length, tag])

    def get_allowed_tags(self) -> dict[int, list[int]]:
        """Returns the tags that each written sector may hold, by its offset."""
        tags: dict[int, list[int]] = {}
        for offset, length, tag in self.acknowledged_writes:
            tags.update((sector, [tag]) for sector in range(offset, offset + length, SECTOR_SIZE))
        for offset, length, tag in self.unacknowledged_writes:
            for sector in range(offset, offset + length, SECTOR_SIZE):
                tags.setdefault(sector, [ZERO_TAG]).append(tag)
        return tags

    def verify(self, handle: Any) -> None:
        tags = self.get_allowed_tags()
        size = handle.get_size()
        ranges = [(0, size)] if size <= MAX_FULL_READ_SIZE else [
            (offset, BLOCK_SIZE) for offset in tags if offset % BLOCK_SIZE == 0]
        for offset, length in ranges:
            data = handle.pread(length, offset)
            for sector in range(offset, offset + length, SECTOR_SIZE):
                actual = bytes(data[sector - offset:sector - offset + SECTOR_SIZE])
                allowed_tags = tags.get(sector, [ZERO_TAG])
                assert actual in (make_data(self.name, sector, SECTOR_SIZE, tag)
                                  for tag in allowed_tags), (
                    f"{self.name} holds {actual[:32]!r} at offset={sector}, "
                    f"expected one of tags={allowed_tags}")
