"""Known issues: one tenant's images or pulls affect those of another tenant.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import start_cluster  # noqa: F401
from test_containerd_names import build_named_image, get_id_and_uid, pull_as

pytestmark = requires_containers


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A tag keeps its user for only 5 s after a pull.")
def test_stalled_kubelet_gets_the_user_of_the_image_that_it_pulled(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("bob:v1", build_named_image("old", uid=1000))
    pull_as(containerd, "bob", reference)
    # The kubelet stalls between this pod's PullImage and ImageStatus, while another pod pulls.
    cluster.registry.push_image("bob:v1", build_named_image("new", uid=2000))
    pull_as(containerd, "bob", reference)
    assert get_id_and_uid(containerd, reference)[1] == 1000
