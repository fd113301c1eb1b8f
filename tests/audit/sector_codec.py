"""Sector payloads that identify their volume, position and write."""

import random
import struct
import zlib

from record import INVALID_VERSION, SECTOR_BYTES

MAGIC = b"AUDT"
HEADER = struct.Struct("<4sIII")
BODY_BYTES = SECTOR_BYTES - HEADER.size
BODY_OFFSET_COUNT = 1 << 20
RANDOM_BYTES = random.Random(0).randbytes(BODY_OFFSET_COUNT + BODY_BYTES)
ZERO_SECTOR = bytes(SECTOR_BYTES)


class SectorCodec:
    def __init__(self, volume: str) -> None:
        self.volume_hash = zlib.crc32(volume.encode())

    def encode_sector(self, sector: int, version: int) -> bytes:
        header = HEADER.pack(MAGIC, self.volume_hash, sector, version)
        offset = zlib.crc32(header) % BODY_OFFSET_COUNT
        return header + RANDOM_BYTES[offset:offset + BODY_BYTES]

    def decode_sector(self, sector: int, payload: bytes) -> int:
        """Return the version, 0 for zeroes, or INVALID_VERSION if no write had this payload."""
        if payload == ZERO_SECTOR:
            return 0
        version = HEADER.unpack_from(payload)[3]
        return version if payload == self.encode_sector(sector, version) else INVALID_VERSION

    def encode_range(self, sectors: range, version: int) -> bytes:
        return b"".join([self.encode_sector(sector, version) for sector in sectors])

    def decode_range(self, sectors: range, payload: bytes) -> list[int]:
        return [self.decode_sector(sector, payload[index * SECTOR_BYTES:(index + 1) * SECTOR_BYTES])
                for index, sector in enumerate(sectors)]
