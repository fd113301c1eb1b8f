"""Checks of the API requests that tenants sent with their tokens."""

import math
from typing import Any, Iterator

from record import Event

# These statuses decide nothing: no answer, a redirect, and a request to be repeated.
UNDECIDED_STATUSES = (0, 307, 503, 504)
UNAUTHORIZED = 401
# The status for a valid token, by the kind of request and whether the token is read-only.
EXPECTED_STATUSES = {
    "list": (200, 200), "show_own": (200, 200), "update_own": (200, 403), "show_other": (404, 404),
    "update_other": (404, 403), "delete_protected": (422, 403), "exceed_quota": (507, 403),
    "list_servers": (403, 403)}


def find_violation(token: Any, request: Any, rebuilds: list[Event]) -> str | None:
    # A rebuild revokes the tokens that were created before it.
    later_rebuilds = [rebuild for rebuild in rebuilds if rebuild.end_time > token["creation_time"]]
    revocation_start_time = min([token["revocation_start_time"] or math.inf,
                                 *(rebuild.start_time for rebuild in later_rebuilds)])
    revocation_end_time = min([token["revocation_end_time"] or math.inf,
                               *(rebuild.end_time for rebuild in later_rebuilds
                                 if rebuild.start_time > token["creation_time"])])
    expected_status = EXPECTED_STATUSES[request["kind"]][token["is_read_only"]]
    if set(request["tenants"]) - {token["tenant"]}:
        return "it shows another tenant's volume"
    if request["is_marked_stale"] and not request["accepts_stale"]:
        return "it is stale"
    if request["status"] in UNDECIDED_STATUSES or request["is_marked_stale"]:
        return None
    if request["status"] == UNAUTHORIZED:
        return "the token is valid" if request["end_time"] < revocation_start_time else None
    if request["status"] == 403 == expected_status:
        # A replica that has not learned of a revocation still knows what the token may not do.
        return None
    if (request["status"] == 403 and revocation_start_time < request["end_time"]
            and request["start_time"] < revocation_end_time):
        return None
    if request["status"] != 200 and any(
            rebuild.overlaps(request["start_time"], request["end_time"]) for rebuild in rebuilds):
        # A store that is rolled back refuses requests, for its own reasons.
        return None
    if request["start_time"] > revocation_end_time:
        return "the token is revoked"
    return f"expected status={expected_status}" if request["status"] != expected_status else None


def find_violations(tokens: list[Any], requests: list[Any], events: list[Event]) -> Iterator[str]:
    """Each request was sent after the creation of its token had been acknowledged."""
    tokens_by_name = {token["name"]: token for token in tokens}
    rebuilds = [event for event in events if event.name == "config store loss"]
    for request in requests:
        token = tokens_by_name[request["token"]]
        if violation := find_violation(token, request, rebuilds):
            yield f"{violation}: {request} with {token}"
