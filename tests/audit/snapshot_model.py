"""The contents that a volume and its snapshots may have, as one version for each sector."""

from typing import NamedTuple

# Version 0 stands for zeroes.
Content = list[int]


class Write(NamedTuple):
    sectors: range
    version: int


def apply_write(content: Content, write: Write) -> None:
    content[write.sectors.start:write.sectors.stop] = [write.version] * len(write.sectors)


def list_differences(actual: Content, expected: Content) -> list[int]:
    return [sector for sector, versions in enumerate(zip(actual, expected, strict=True))
            if versions[0] != versions[1]]


def is_valid_snapshot(actual: Content, base: Content, concurrent_writes: list[Write]) -> bool:
    """Return whether `actual` is `base` after a prefix of the sequential `concurrent_writes`.

    Writes are atomic per sector, so any sectors of the write after that prefix may be included.
    """
    content = list(base)
    for write in concurrent_writes:
        if all(sector in write.sectors and actual[sector] == write.version
               for sector in list_differences(actual, content)):
            return True
        apply_write(content, write)
    return actual == content
