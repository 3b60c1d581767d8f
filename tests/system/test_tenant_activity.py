"""Each tenant's starts and registry traffic in the metrics, and the last use of its images."""

import json
import time

import pytest

from container_fixtures import requires_containers, run_shell
from containerd_fixtures import SLEEP, build_data_image, pull_as, start_cluster  # noqa: F401

pytestmark = requires_containers


def list_series(rack, name):
    prefix = f'rackpool_tenant_{name}_total{{tenant="'
    return {key.removeprefix(prefix)[:-2]: value for key, value in rack.get_metrics().items()
            if key.startswith(prefix)}


def test_only_the_most_recently_active_tenants_have_series(cluster):
    rack = cluster.start_rack("[metrics]\nmax_tenants = 2\n", nodes=1)
    image = build_data_image(1, 1000)[0]
    reference = cluster.registry.push_image("app", image)
    for tenant in ("first", "second", "50%"):
        run_shell(rack, reference, "true", tenant=tenant)
    assert list_series(rack, "starts") == {"second": 1, "50%25": 1}
    run_shell(rack, reference, "true", tenant="first")
    assert list_series(rack, "starts") == {"first": 2, "50%25": 1}
    assert list_series(rack, "registry_bytes") == {"first": image.layer_bytes, "50%25": 0}


@pytest.mark.parametrize("version, has_tenants", [("1.6", True), ("2", True), ("2", False)])
def test_each_container_of_a_pod_counts_once(cluster, version, has_tenants):
    rack = cluster.start_rack(f"tenant_from_namespace = {json.dumps(has_tenants)}\n"
                              "[metrics]\nmax_tenants = 5\n", nodes=1)
    containerd = cluster.start_containerd(0, version=version)
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 1000)
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    for _ in range(2):
        container_id = containerd.start_container(pod, image_id, SLEEP)
        assert containerd.execute_script(container_id, "sha256sum /data") == expected
    # The sandbox belongs to snapshotter.tenant.
    assert list_series(rack, "starts") == ({"default": 1, "team-alice": 2} if has_tenants
                                           else {"default": 3})


def test_images_shows_the_last_use(cluster):
    rack, start_time = cluster.start_rack(nodes=1), int(time.time())
    rack.run_command("pull", cluster.sandbox_image)
    use_time = json.loads(rack.run_command("images", "--json").stdout)[0]["last_use_time"]
    assert start_time <= use_time <= time.time()
    table = rack.run_command("images").stdout.decode().splitlines()
    assert table[0].endswith("LAST USE")
    assert table[1].endswith(time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(use_time)))
