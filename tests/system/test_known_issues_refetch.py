"""Known issues: credentials in the refetch of an evicted page."""

import pytest

from container_fixtures import evict_pages, requires_containers
from registry_fixtures import Registry
from test_refetch_faults import (  # noqa: F401
    IMAGE, USERS, assert_read_succeeds, provide_rack_factory, start_reader)

pytestmark = requires_containers


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A read outside a container takes the tenant of the layer's last mount.")
def test_mount_path_is_refetched_with_its_tenants_credentials(start_configured_rack, tmp_path):
    with Registry(tmp_path / "registry", USERS) as registry:
        rack = start_configured_rack()
        roots = {user: rack.mount_image(registry.push_image(user, IMAGE), tenant=user,
                                        auth_file=registry.write_auth_file(user))
                 for user in ("alice", "bob")}
        evict_pages(rack)
        registry.reset_counters()
        assert_read_succeeds(start_reader(roots["alice"] / "data"))
        assert {request.path.split("/")[2] for request in registry.list_requests()
                if "/blobs/" in request.path} == {"alice"}
