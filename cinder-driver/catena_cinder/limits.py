"""Converts the QoS specs of a Cinder volume type to the limits of a Catena volume."""

from collections.abc import Mapping

# The names are those that Nova uses for its own limits.
LIMIT_FIELDS = {"total_iops_sec": "iops_limit", "total_bytes_sec": "bandwidth_limit"}
SUPPORTED_KEYS = {"burst_seconds", *(name + suffix for name in LIMIT_FIELDS
                                     for suffix in ["", "_per_gb", "_per_gb_min"])}


def convert_qos_specs(specs: Mapping[str, str], consumer: str, size_gib: int) -> dict[str, int]:
    """Returns every limit, as a field of the API. Raises ValueError for specs that nobody would
    enforce."""
    def get_number(key: str) -> int:
        text = str(specs.get(key, "0")) if consumer != "front-end" else "0"
        if not (text.isascii() and text.isdigit()):
            raise ValueError(f"invalid QoS spec {key}={text!r}: expected a non-negative integer")
        return int(text)

    if consumer == "back-end" and (unknown_keys := specs.keys() - SUPPORTED_KEYS):
        raise ValueError(f"unsupported QoS specs {sorted(unknown_keys)}: expected some of "
                         f"{sorted(SUPPORTED_KEYS)}")
    limits = {"burst_seconds": get_number("burst_seconds")}
    for name, field in LIMIT_FIELDS.items():
        scaled_limit = max(get_number(f"{name}_per_gb") * size_gib,
                           get_number(f"{name}_per_gb_min"))
        limits[field] = scaled_limit or get_number(name)
    return limits
