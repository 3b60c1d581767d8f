"""Known issues: the recovery of a node's services."""

import re

import pytest

from container_fixtures import create_registry  # noqa: F401
from test_service_restart import UNIT
from test_snapshot_service import connect_snapshot_service  # noqa: F401


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="rackpool.service is a oneshot unit, and nothing supervises its nodes.")
def test_single_machine_service_restarts_after_a_failure():
    assert re.search(r"(?m)^Restart=(always|on-failure)$", UNIT)
