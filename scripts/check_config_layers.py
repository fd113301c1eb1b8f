#!/usr/bin/env python3
"""Checks that each directory of src/config uses only the layers below it.

docs/architecture.md describes the layers. Tests, and the directories `benchmark` and `testing`,
may use all of them.
"""

import re
import sys
from pathlib import Path
from typing import Iterator

CONFIG_DIRECTORY = Path(__file__).resolve().parent.parent / "src/config"
EXEMPT_DIRECTORIES = {"benchmark", "testing"}

# For each layer, the others that it may change and those that it may only read.
LAYERS: dict[str, tuple[set[str], set[str]]] = {
    "common": (set(), set()),
    "metadata": ({"common"}, set()),
    "catalog": ({"common", "metadata"}, set()),
    "liveness": ({"common"}, {"metadata", "catalog"}),
    "gateways": ({"common", "catalog"}, {"metadata"}),
    "chains": ({"common", "catalog"}, {"metadata", "liveness", "gateways"}),
    "rebuild": ({"common", "catalog"}, {"metadata", "liveness", "chains"}),
    "snapshots": ({"common", "catalog", "chains"}, {"metadata", "liveness", "gateways"}),
    "status": ({"common"}, {"metadata", "catalog", "liveness", "gateways", "chains"}),
    "api": ({"common", "catalog", "liveness", "gateways", "chains", "rebuild", "snapshots"},
            {"metadata", "status"}),
}

# The classes that hold each layer's state.
STATE_CLASSES = {
    "metadata": ["Committer", "MetadataState", "MetadataStore"],
    "catalog": ["Catalog"],
    "liveness": ["ServerHealth", "ServerTable", "ServerState"],
    "gateways": ["GatewayRegistry", "GatewayDirectory", "GuestMonitor"],
    "chains": ["ChainController", "ChainTable", "VolumeState"],
}
# The classes whose state only their own layer changes, even if another may send it events.
PRIVATE_CLASSES = {"ServerTable", "ServerState", "ChainTable", "VolumeState"}


def find_violations(layer: str, line: str) -> Iterator[str]:
    mutable_layers, const_layers = LAYERS[layer]
    include = re.match(r'#include "config/(\w+)(/|\.h)', line)
    if include and include[1] not in {layer} | mutable_layers | const_layers:
        yield f"{layer} may not include {include[1]}"
    for owner, class_names in STATE_CLASSES.items():
        for name in class_names:
            is_allowed = owner == layer or (owner in mutable_layers and name not in PRIVATE_CLASSES)
            if not is_allowed and re.search(rf"(?<!const )\b{name} ?[&*]", line):
                yield f"{layer} may refer to {name} only as const"


def main() -> int:
    messages = []
    for path in sorted(CONFIG_DIRECTORY.glob("*/*")):
        layer = path.parent.name
        if layer in EXEMPT_DIRECTORIES or path.name.endswith("_test.cc"):
            continue
        for number, line in enumerate(path.read_text().splitlines(), start=1):
            messages += [f"{path}:{number}: {text}" for text in find_violations(layer, line)]
    for message in messages:
        print(message)
    return 1 if messages else 0


if __name__ == "__main__":
    sys.exit(main())
