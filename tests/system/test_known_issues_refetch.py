"""Known issues: credentials in the refetch of an evicted page."""

import subprocess
import sys

import pytest

from container_fixtures import requires_containers
from registry_fixtures import Registry
from test_refetch_faults import (  # noqa: F401
    DATA, USERS, list_refetched_tenants, provide_rack_factory)

pytestmark = requires_containers

# Python's mmap keeps a duplicate of the descriptor.
READ_MAPPING = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.closerange(3, 64)
os.write(1, mapping[:])
"""


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A read without a descriptor takes the tenant of the layer's last mount.")
def test_mapping_of_a_mount_path_is_refetched_with_its_tenants_credentials(start_configured_rack,
                                                                           tmp_path):
    def read_data(path):
        assert subprocess.check_output([sys.executable, "-c", READ_MAPPING, path]) == DATA

    with Registry(tmp_path / "registry", USERS) as registry:
        assert list_refetched_tenants(start_configured_rack(), registry, read_data) == {"alice"}
