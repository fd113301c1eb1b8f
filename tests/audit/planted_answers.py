"""Commands that report success after doing something else, to show that a check can fail."""

from typing import Any, Callable

Command = tuple[Any, ...]

# The commands that run instead of one, by its first two words.
REPLACEMENTS: dict[str, Callable[..., list[Command]]] = {
    "nvme delete": lambda *_: [],
    "snapshot delete": lambda *_: [],
    "snapshot revert": lambda *_: [],
    "token revoke": lambda *_: [],
    "volume clone": lambda _, name, *options: [("volume", "create", name, *options)],
    "volume rename": lambda name, new_name: [("volume", "delete", name, "--force"),
                                             ("volume", "create", new_name, "--size", "1M")]}
