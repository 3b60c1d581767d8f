"""A pooled image starts during an outage of its registry, for a recently authorised tenant."""

import sys
import time
from pathlib import Path

import grpc
import pytest

from container_fixtures import build_shell_layer, requires_containers, run_shell
from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    SLEEP, build_data_image, expect_rpc_error, hash_data, pull_as, start_cluster)
from image_builder import build_image, build_index
from node_records import read_database_bytes
from ports import reserve_port
from rack_driver import wait_until
from registry_fixtures import encode_auth

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from distant_registry import NetworkLimits, RequestHandler, start_distant_registry  # noqa: E402

OUTAGE_PULLS = "rackpool_image_outage_pulls_total"
SETTINGS = '[registry]\nretry_delay = "1ms"\n'


class FailingHandler(RequestHandler):
    """Answers every request with the server's `status`, unless that is None.

    containerd's next request with a method in `statuses_by_containerd_method` sets `status`.
    Each request first removes and calls the first of `request_callbacks`, and the entry of its
    blob in `callbacks_by_digest`.
    """

    def do_GET(self):
        server = self.server
        if server.request_callbacks:
            server.request_callbacks.pop(0)()
        server.callbacks_by_digest.pop(self.path.partition("?")[0].rpartition("/")[2],
                                       lambda: None)()
        if self.headers.get("User-Agent", "").startswith("containerd"):
            server.status = server.statuses_by_containerd_method.pop(self.command, server.status)
        return self.send_body(server.status) if server.status else self.handle_request()

    do_HEAD = do_GET


@pytest.fixture(name="registry")
def start_registry(tmp_path):
    with start_distant_registry(NetworkLimits(0, 1e10, 1e10)) as registry:
        def push_image(repository, tag, layers):
            image = build_image(layers)
            for digest, data in image.blobs.items():
                registry.paths_by_digest[digest] = tmp_path / digest
                (tmp_path / digest).write_bytes(data)
            registry.store_manifest(repository, tag, image.manifest)
            name = f"{registry.host}/{repository}"
            return f"{name}:{tag}", f"{name}@{image.digest}"

        registry.RequestHandlerClass, registry.status = FailingHandler, None
        registry.push_image, registry.statuses_by_containerd_method = push_image, {}
        registry.request_callbacks, registry.callbacks_by_digest = [], {}
        yield registry


@pytest.fixture(name="start_rack")
def prepare_rack(make_rack, tmp_path):
    def start_rack(settings="", nodes=2, **options):
        (tmp_path / "rack.toml").write_text(SETTINGS + settings)
        return make_rack(nodes=nodes, config=tmp_path / "rack.toml", **options)
    return start_rack


def try_pull(rack, reference, **options):
    return rack.run_command("pull", reference, check=False, **options).returncode


@requires_containers
def test_digest_starts_on_a_node_that_has_never_pulled_it(start_rack, registry):
    rack = start_rack()
    tag, digest = registry.push_image("app", "1", [build_shell_layer(), {"file": b"text"}])
    rack.run_command("pull", tag)
    registry.status = 503
    assert run_shell(rack, digest, "cat /file", node=1) == "text"
    assert rack.get_metrics(1)[OUTAGE_PULLS] == 1
    rack.expect_error(1, "HTTP 503", "run", tag, node=1)


def test_grace_is_for_one_tenant_repository_and_digest(start_rack, registry):
    rack = start_rack()
    digest = registry.push_image("app", "1", [{"file": b"1"}])[1]
    other_digest = registry.push_image("app", "2", [{"file": b"2"}])[1]
    rack.run_command("pull", digest)
    rack.run_command("pull", other_digest, tenant="other")
    registry.status = 500
    assert [try_pull(rack, digest), try_pull(rack, digest, tenant="other"),
            try_pull(rack, other_digest), try_pull(rack, digest.replace("/app@", "/copy@"))
            ] == [0, 1, 1, 1]


def test_rate_limit_is_neither_an_outage_nor_a_denial(start_rack, registry):
    rack, digest = start_rack(), registry.push_image("app", "1", [{"file": b""}])[1]
    rack.run_command("pull", digest)
    registry.status = 429
    rack.expect_error(1, "after 5 attempts", "pull", digest)
    registry.status = 502
    rack.run_command("pull", digest)


@pytest.mark.parametrize("status, exit_code", [(401, 7), (403, 7), (404, 3)])
def test_denial_ends_the_grace_of_the_repository_in_the_whole_rack(start_rack, registry, status,
                                                                   exit_code):
    rack = start_rack()
    tag, digest = registry.push_image("app", "1", [{"file": b"1"}])
    other_digest = registry.push_image("app", "2", [{"file": b"2"}])[1]
    for reference, tenant in [(tag, "a"), (other_digest, "a"), (digest, "b")]:
        rack.run_command("pull", reference, tenant=tenant)
    registry.status = status
    assert try_pull(rack, tag, node=1, tenant="a") == exit_code
    registry.status = 503
    assert [try_pull(rack, digest, tenant="a"), try_pull(rack, other_digest, tenant="a"),
            try_pull(rack, digest, tenant="b")] == [1, 1, 0]
    # A later success restores only its own digest.
    registry.status = None
    rack.run_command("pull", tag, tenant="a")
    registry.status = 503
    assert [try_pull(rack, digest, tenant="a"), try_pull(rack, other_digest, tenant="a")] == [0, 1]


def test_misspelt_tag_ends_no_grace(start_rack, registry):
    rack = start_rack()
    tag, digest = registry.push_image("app", "1", [{"file": b""}])
    rack.run_command("pull", tag)
    assert try_pull(rack, tag + "x") == 3
    registry.status = 503
    rack.run_command("pull", digest)


def test_denial_outlasts_a_partition_and_a_restart_of_its_node(start_rack, registry):
    rack, digest = start_rack(), registry.push_image("app", "1", [{"file": b""}])[1]
    rack.run_command("pull", digest)
    rack.inject_fault("cut", 1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == 1)
    registry.status = 403
    assert try_pull(rack, digest, node=1) == 7
    registry.status = 503
    rack.inject_fault("restart", 1)
    rack.inject_fault("heal", 1)
    wait_until(lambda: try_pull(rack, digest) == 1)


@pytest.mark.parametrize("is_cut_before_pull, first_status, exit_code",
                         [(True, 503, 0), (False, 503, 0), (True, 429, 1)])
def test_node_that_rejoins_during_a_pull_finds_the_grace(start_rack, registry, is_cut_before_pull,
                                                         first_status, exit_code):
    rack, digest = start_rack(), registry.push_image("app", "1", [{"file": b""}])[1]
    rack.run_command("pull", digest)

    def inject_fault(fault):
        rack.inject_fault(fault, 1)
        wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == (fault == "cut"))

    def heal_and_begin_outage():
        inject_fault("heal")
        registry.status = 503

    registry.status = first_status
    if is_cut_before_pull:
        inject_fault("cut")
        registry.request_callbacks = [lambda: None, heal_and_begin_outage]
    else:
        # The first attempt consists of HEAD and GET.
        registry.request_callbacks = [lambda: inject_fault("cut"), lambda: None,
                                      heal_and_begin_outage]
    assert try_pull(rack, digest, node=1) == exit_code
    assert not registry.request_callbacks


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The node cannot tell whether a denial has followed its pull.")
def test_pull_on_a_node_without_the_pool_gives_grace_after_the_rejoin(start_rack, registry):
    rack, digest = start_rack(), registry.push_image("app", "1", [{"file": b""}])[1]
    # Another tenant brings the layer into the pool.
    rack.run_command("pull", digest, tenant="other")
    rack.inject_fault("cut", 1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == 1)
    rack.run_command("pull", digest, node=1)
    rack.inject_fault("heal", 1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == 0)
    registry.status = 503
    assert try_pull(rack, digest, node=1) == 0


def test_tag_keeps_its_last_digest_only_with_the_setting(start_rack, registry):
    rack = start_rack("outage_uses_last_tag = true\n")
    for contents in (b"1", b"2"):
        tag, digest = registry.push_image("app", "1", [{"file": contents}])
        rack.run_command("pull", tag)
    registry.status = 503
    output = rack.run_command("pull", tag, node=1).stdout.decode()
    assert output == f"{tag} {digest.partition('@')[2]}\n"


@pytest.mark.parametrize("has_moved", [True, False])
def test_tag_names_no_digest_that_a_cut_off_node_has_seen_replaced(start_rack, registry, has_moved):
    rack = start_rack("outage_uses_last_tag = true\n")
    tag = registry.push_image("app", "1", [{"file": b"1"}])[0]
    rack.run_command("pull", tag)
    rack.inject_fault("cut", 1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == 1)
    if has_moved:
        registry.push_image("app", "1", [{"file": b"2"}])
    rack.run_command("pull", tag, node=1)
    registry.status = 503
    rack.inject_fault("restart", 1)
    rack.inject_fault("heal", 1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_degraded"] == 0)
    assert [try_pull(rack, tag, node=node) for node in (1, 0)] == [int(has_moved)] * 2


def test_failed_pull_leaves_the_tag_at_its_last_digest(start_rack, registry):
    rack = start_rack("outage_uses_last_tag = true\n")
    tag, digest = registry.push_image("app", "1", [{"file": b"1"}])
    rack.run_command("pull", tag)
    registry.push_image("app", "1", [{"file": b"2"}])
    registry.paths_by_digest[build_image([{"file": b"2"}]).layers[0].digest].write_bytes(b"")
    assert try_pull(rack, tag) != 0
    registry.status = 503
    assert rack.run_command("pull", tag).stdout.decode() == f"{tag} {digest.partition('@')[2]}\n"


def test_slow_pull_replaces_no_grant_of_a_later_pull(start_rack, registry):
    rack = start_rack("outage_uses_last_tag = true\n")
    tag, digest = registry.push_image("app", "1", [{"file": b"1"}])
    rack.run_command("pull", tag)
    registry.push_image("app", "1", [{"file": b"2"}])

    def roll_tag_back():
        registry.push_image("app", "1", [{"file": b"1"}])
        rack.run_command("pull", tag, node=1)

    registry.callbacks_by_digest[build_image([{"file": b"2"}]).layers[0].digest] = roll_tag_back
    rack.run_command("pull", tag)
    assert not registry.callbacks_by_digest
    registry.status = 503
    assert rack.run_command("pull", tag).stdout.decode() == f"{tag} {digest.partition('@')[2]}\n"


@pytest.mark.parametrize("status", [401, 404])
def test_refusal_of_the_supplying_mirror_ends_the_grace(start_rack, registry, status):
    digest = registry.push_image("app", "1", [{"file": b""}])[1]
    with reserve_port("127.0.0.1") as closed_port:
        host = f"127.0.0.1:{closed_port.getsockname()[1]}"
        rack = start_rack(f'[registry.hosts."{host}"]\nmirrors = ["http://{registry.host}"]\n')
        digest = digest.replace(registry.host, host)
        rack.run_command("pull", digest)
        registry.status = 503
        assert try_pull(rack, digest, node=1) == 0
        registry.status = status
        assert try_pull(rack, digest) != 0
        registry.status = 503
        assert try_pull(rack, digest, node=1) != 0


def test_refusal_of_a_layer_by_the_supplying_mirror_ends_the_grace(start_rack, registry):
    digest = registry.push_image("app", "1", [{"file": b"1"}])[1]
    tag = registry.push_image("app", "2", [{"file": b"2"}])[0]
    with reserve_port("127.0.0.1") as closed_port:
        host = f"127.0.0.1:{closed_port.getsockname()[1]}"
        rack = start_rack(f'[registry.hosts."{host}"]\nmirrors = ["http://{registry.host}"]\n')
        digest, tag = (name.replace(registry.host, host) for name in (digest, tag))
        rack.run_command("pull", digest)
        registry.callbacks_by_digest[build_image([{"file": b"2"}]).layers[0].digest] = (
            lambda: setattr(registry, "status", 401))
        assert try_pull(rack, tag) != 0
        registry.status = 503
        assert try_pull(rack, digest, node=1) != 0


@pytest.mark.parametrize("period_s", [0, 1])
def test_pulls_during_the_outage_do_not_extend_the_grace_period(start_rack, registry, period_s):
    rack = start_rack(f'outage_grace_period = "{period_s}s"\n', nodes=1)
    digest = registry.push_image("app", "1", [{"file": b""}])[1]
    rack.run_command("pull", digest)
    end_time, registry.status = time.time() + period_s, 503
    while time.time() < end_time:
        try_pull(rack, digest)
    rack.expect_error(1, "HTTP 503", "pull", digest)


@requires_containers
@pytest.mark.parametrize("version", VERSIONS)
def test_kubelet_starts_a_pod_on_a_node_that_lacks_the_image(cluster, version):
    rack = cluster.start_rack(SETTINGS, nodes=2, cache_mode="fast")
    registry, (image, expected) = cluster.registry, build_data_image(1, 1000)
    index = build_index([build_image([{"arm": b""}], architecture="arm64"), image])
    tag = registry.push_image("private", index)
    reference = f"{registry.host}/private@{index.digest}"
    rack.run_command("pull", tag, tenant="team-alice", auth_file=registry.write_auth_file("alice"))
    containerd = cluster.start_containerd(1, version=version)
    bob_pod = containerd.run_pod("team-bob")
    registry.stop_server()

    expect_rpc_error(None, pull_as, containerd, "alice", tag)
    expect_rpc_error(None, pull_as, containerd, "bob", reference)
    image_id = pull_as(containerd, "alice", reference)
    # The image must survive containerd's garbage collection and its restart.
    containerd.run_ctr("leases", "create", "--id", "unused")
    containerd.run_ctr("leases", "delete", "--sync", "unused")
    containerd.stop_process()
    containerd.start_process()
    assert hash_data(containerd, image_id, "team-alice") == expected
    assert "not authorised" in expect_rpc_error(None, containerd.start_container, bob_pod, image_id,
                                                SLEEP)
    # Credentials that the registry has not seen replace none that it has accepted.
    assert containerd.pull_image(reference, True, "team-alice", username="alice",
                                 password="wrong") == image_id
    assert encode_auth("alice", "wrong").encode() not in read_database_bytes(rack, 1)

    registry.start_server()
    assert pull_as(containerd, "alice", tag) == image_id
    containerd.remove_image(image_id)
    assert "private" not in containerd.run_ctr("images", "list", "-q")


@requires_containers
@pytest.mark.parametrize("version", VERSIONS)
def test_registry_fails_between_the_pulls_of_the_node_and_of_containerd(cluster, registry, version):
    rack = cluster.start_rack(f'{SETTINGS}[registry.hosts."{registry.host}"]\n', nodes=1)
    containerd = cluster.start_containerd(0, version=version)

    def pull_with_failure(method, status):
        layers = [build_shell_layer(), {"file": f"{method} {status}".encode()}]
        reference = registry.push_image("app", "1", layers)[1]
        registry.status, registry.statuses_by_containerd_method = None, {method: status}
        return containerd.pull_image(reference, True, "team-alice")

    for method in ("HEAD", "GET"):
        image_id = pull_with_failure(method, 503)
        assert containerd.run_container(containerd.run_pod("team-alice"), image_id,
                                        ["cat", "/file"]) == f"{method} 503\n"
        assert "not authorised" in expect_rpc_error(
            None, containerd.run_container, containerd.run_pod("team-bob"), image_id, ["cat"])
    assert "HTTP 429" in expect_rpc_error(None, pull_with_failure, "HEAD", 429)
    expect_rpc_error(grpc.StatusCode.PERMISSION_DENIED, pull_with_failure, "HEAD", 403)
    assert rack.get_metrics()[OUTAGE_PULLS] == 2
