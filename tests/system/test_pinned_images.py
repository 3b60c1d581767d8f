"""`prefetch --pin` keeps an image in the pool, and reloads it after a loss."""

import json

import pytest

from container_fixtures import create_registry, evict_pages, generate_bytes  # noqa: F401
from image_builder import build_image
from node_records import list_leases
from rack_driver import EXIT_FULL, wait_until

MEBIBYTE = 1 << 20


def push_data_image(registry, name, mebibyte_count, seed):
    image = build_image([{"data": generate_bytes(mebibyte_count * MEBIBYTE, seed)}])
    return registry.push_image(name, image), image


def is_resident(rack, reference):
    result = rack.run_command("images", "--json", node=0, check=False)
    return result.returncode == 0 and any(
        image["image"] == reference and image["resident_bytes"] == image["size_bytes"]
        for image in json.loads(result.stdout))


def test_other_images_do_not_evict_a_pinned_one(make_rack, registry):
    rack = make_rack(nodes=2, pool_size="64MiB", cache_mode="fast")
    reference, image = push_data_image(registry, "pinned", 16, 0)
    rack.run_command("prefetch", "--pin", reference)
    registry.reset_counters()
    for seed in range(1, 7):
        rack.run_command("prefetch", push_data_image(registry, f"other{seed}", 12, seed)[0], node=1,
                         tenant="other", check=False)
    assert registry.count_blob_bytes({image.layers[0].digest}) == 0
    registry.stop_server()
    assert is_resident(rack, reference)
    rack.run_command("prefetch", f"{registry.host}/pinned@{image.digest}", node=1)


def test_pinned_image_is_reloaded_after_its_loss_and_a_restart(make_rack, registry):
    rack = make_rack(nodes=2, pool_size="32MiB", cache_mode="fast")
    (pinned, _), (other, _) = (push_data_image(registry, f"app{seed}", 4, seed) for seed in (0, 1))
    rack.run_command("prefetch", other)
    rack.run_command("prefetch", "--pin", pinned)
    rack.inject_fault("restart", 0)
    registry.stop_server()
    evict_pages(rack, keeps_values=False)
    assert not is_resident(rack, pinned)
    registry.start_server()
    wait_until(lambda: is_resident(rack, pinned), timeout_s=120, interval_s=0.2)
    assert not is_resident(rack, other)


@pytest.mark.parametrize("node", [0, 1])
def test_pins_of_all_nodes_count_towards_the_quota(make_rack, registry, node):
    rack = make_rack(nodes=2, pool_size="64MiB", cache_mode="fast", tenant_quota_percent=10)
    (first, _), (second, _) = (push_data_image(registry, f"app{seed}", 4, seed) for seed in (0, 1))
    rack.run_command("prefetch", "--pin", first)
    rack.expect_error(EXIT_FULL, "exceeds its quota", "prefetch", "--pin", second, node=node)
    rack.run_command("prefetch", "--pin", second, node=node, tenant="other")
    rack.run_command("unpin", first)
    wait_until(lambda: rack.run_command("prefetch", "--pin", second, node=node,
                                        check=False).returncode == 0)


def test_pin_lasts_until_unpin_or_a_pin_of_the_next_version(rack, registry):
    def count_pins():
        return rack.get_metrics()["rackpool_image_pins"]

    references = [push_data_image(registry, f"app{seed}", 1, seed)[0] for seed in (0, 1)]
    output = rack.run_command("prefetch", "--pin", *references).stdout.decode()
    assert (output.split()[::2], count_pins()) == (references, 2)
    new_image = push_data_image(registry, "app0", 1, 2)[1]
    rack.run_command("prefetch", "--pin", references[0])
    assert count_pins() == 2
    assert new_image.layers[0].diff_id.removeprefix("sha256:") in [
        lease.chain_id.removeprefix("sha256:") for lease in list_leases(rack, "pin")]
    rack.expect_error(1, "is pinned", "remove", references[0])
    rack.expect_error(3, "pin of", "unpin", references[0], tenant="other")
    rack.run_command("unpin", *references)
    assert count_pins() == 0
    rack.expect_error(3, "pin of", "unpin", references[0])
    rack.run_command("remove", references[0])
