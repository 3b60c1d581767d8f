"""Known issues: the recovery of a node's services."""

import re

import pytest

from container_fixtures import create_registry  # noqa: F401
from test_health_faults import is_call_successful
from test_service_restart import UNIT
from test_snapshot_service import connect_snapshot_service  # noqa: F401


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The snapshotter refuses all calls if one record is damaged.")
def test_damaged_snapshot_record_leaves_other_snapshots_usable(snapshots):
    snapshots.get_mount("Prepare", "damaged")
    [record] = snapshots.directory.glob("records/*")
    snapshots.get_mount("Prepare", "intact")
    record.write_bytes(b"damaged")
    snapshots.restart_node()
    assert is_call_successful(snapshots.call_method, "Mounts", "SnapshotRequest", "MountList",
                              timeout_s=3, key="intact")


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="rackpool.service is a oneshot unit, and nothing supervises its nodes.")
def test_single_machine_service_restarts_after_a_failure():
    assert re.search(r"(?m)^Restart=(always|on-failure)$", UNIT)
