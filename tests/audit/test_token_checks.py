"""The check of tokens accepts each legal answer, and rejects each kind of wrong one."""

import pytest

from record import Event
from token_checks import find_violations

TOKEN = {"name": "t", "tenant": "acme", "is_read_only": False, "creation_time": 0,
         "revocation_start_time": 10, "revocation_end_time": 20}
READ_ONLY = {"is_read_only": True}
NEVER_REVOKED = {"revocation_start_time": None, "revocation_end_time": None}
REBUILD = Event("config store loss", 30, 40, {})


def list_violations(kind, status, start_time, token_fields={}, request_fields={}):
    request = {"token": "t", "kind": kind, "status": status, "start_time": start_time,
               "end_time": start_time + 1, "accepts_stale": False, "is_marked_stale": False,
               "tenants": [], **request_fields}
    return list(find_violations([TOKEN | token_fields], [request], [REBUILD]))


@pytest.mark.parametrize("arguments", [
    ("update_own", 200, 1), ("show_own", 200, 15), ("show_own", 401, 15), ("show_own", 401, 25),
    ("show_own", 503, 25), ("update_own", 403, 1, READ_ONLY), ("show_own", 401, 45, NEVER_REVOKED),
    ("show_own", 403, 15),
    ("show_own", 200, 25, {}, {"accepts_stale": True, "is_marked_stale": True})])
def test_legal_answer_is_accepted(arguments):
    assert list_violations(*arguments) == []


@pytest.mark.parametrize("arguments, message", [
    (("show_own", 401, 1), "the token is valid"),
    (("show_own", 403, 1), "expected status=200"),
    (("show_own", 403, 25), "the token is revoked"),
    (("show_own", 200, 25), "the token is revoked"),
    (("show_own", 200, 35), "the token is revoked"),
    (("show_own", 200, 45, NEVER_REVOKED), "the token is revoked"),
    (("update_own", 200, 1, READ_ONLY), "expected status=403"),
    (("show_other", 403, 1), "expected status=404"),
    (("delete_protected", 200, 1), "expected status=422"),
    (("exceed_quota", 200, 35, NEVER_REVOKED), "expected status=507"),
    (("list", 200, 1, {}, {"tenants": ["acme", "rival"]}), "it shows another tenant's volume"),
    (("list", 200, 1, {}, {"is_marked_stale": True}), "it is stale")])
def test_wrong_answer_is_rejected(arguments, message):
    (violation,) = list_violations(*arguments)
    assert violation.startswith(message)
