"""/healthz and the taint service beside faults that are not those of the pool."""

import os
import socket
import subprocess
import time
from contextlib import ExitStack

import grpc
import pytest

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image
from outage_faults import inject_outage
from rack_driver import SOURCE_DIRECTORY, needs_root, wait_until
from registry_fixtures import Registry
from test_health import MAX_DETECTION_TIME_S, TAINT_CHECK_TIMEOUT_S, fetch_page
from test_registry_faults import write_mirror_settings
from test_snapshot_service import connect_snapshot_service  # noqa: F401

# The second to fourth health checks fail, and the API server's reply to the taint is lost.
TAINT_SERVICE_STUBS = {
    "curl": 'echo >>checks; case $(wc -l <checks) in 2|3|4) exit 22;; 8) kill "$PPID";; esac',
    "kubectl": """case "$*" in
        *" get "*) cat taints;;
        *:NoSchedule) printf rackpool/unavailable >taints; exit 1;;
        *) : >taints;;
        esac""",
    "sleep": "",
}


def is_call_successful(function, *arguments, **options):
    try:
        function(*arguments, **options)
        return True
    except grpc.RpcError:
        return False


@needs_root
@pytest.mark.deadline
def test_node_is_unhealthy_while_its_snapshots_are_read_only(snapshots):
    snapshots.get_mount("Prepare", "first")
    directory = snapshots.directory
    subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
    try:
        assert not any(is_call_successful(snapshots.get_mount, "Prepare", f"key-{index}")
                       for index in range(10))
        wait_until(lambda: fetch_page(snapshots.rack, 0)[0] == 503, timeout_s=2, interval_s=0.2)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    assert fetch_page(snapshots.rack, 0) == (200, "ok\n")


def test_degraded_node_with_a_working_mirror_is_healthy(make_rack, registry, tmp_path):
    with Registry(tmp_path / "mirror") as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        mirror.push_image("app", build_image([{"file": b"text"}]))
        registry.stop_server()
        rack.run_command("pull", f"{registry.host}/app")
        with inject_outage(rack, "cut"):
            wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
            for _ in range(20):
                status, text = fetch_page(rack, 0)
                assert status == 200, text
                time.sleep(0.5)


def test_degraded_node_with_a_stalled_mirror_is_healthy(make_rack, registry, tmp_path):
    with Registry(tmp_path / "mirror") as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        rack.run_command("pull", registry.push_image("app", build_image([{"file": b"text"}])))
        mirror.stop_server()
        with socket.create_server(("127.0.0.1", mirror.port)), inject_outage(rack, "cut"):
            wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
            # Beyond registry.stall_timeout.
            for _ in range(32):
                status, text = fetch_page(rack, 0)
                assert status == 200, text
                time.sleep(0.5)


@pytest.mark.deadline
def test_mirror_replaces_a_registry_only_if_it_has_an_image(make_rack, registry, tmp_path):
    with Registry(tmp_path / "mirror") as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        images = {name: build_image([{name: b"text"}]) for name in ("earlier", "later")}
        for name, image in images.items():
            rack.run_command("pull", registry.push_image(name, image))
        registry.stop_server()
        with inject_outage(rack, "cut"):
            wait_until(lambda: "no registry" in fetch_page(rack, 0)[1], MAX_DETECTION_TIME_S, 0.2)
            assert fetch_page(rack, 0)[0] == 503
            mirror.push_image("earlier", images["earlier"])
            wait_until(lambda: fetch_page(rack, 0)[0] == 200)


@pytest.mark.deadline
def test_mirror_replaces_a_registry_only_if_it_grants_access(make_rack, registry, tmp_path):
    image, auth_file = build_image([{"file": b"text"}]), tmp_path / "node-auth.json"
    auth_file.write_text("{}")
    with Registry(tmp_path / "mirror", {"alice": "password"}, {"alice": ["app"]}) as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        mirror.push_image("app", image)
        rack.run_command("pull", registry.push_image("app", image), auth_file=auth_file)
        registry.stop_server()
        with inject_outage(rack, "cut"):
            wait_until(lambda: "no registry" in fetch_page(rack, 0)[1], MAX_DETECTION_TIME_S, 0.2)
            assert fetch_page(rack, 0)[0] == 503
            auth_file.write_text(mirror.write_auth_file("alice").read_text())
            wait_until(lambda: fetch_page(rack, 0)[0] == 200)


@pytest.mark.deadline
@pytest.mark.parametrize("sent_bytes", [b"", b"GET /healthz HTTP/1.1\r\n"])
def test_idle_connections_delay_no_health_check(make_rack, sent_bytes):
    rack = make_rack(1, "32MiB")
    host, _, port = (rack.directory / "nodes/0/metrics.address").read_text().rpartition(":")
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(socket.create_connection((host, int(port)))).sendall(sent_bytes)
        start_time = time.monotonic()
        status = fetch_page(rack, 0)[0]
        assert status == 200 and time.monotonic() - start_time < TAINT_CHECK_TIMEOUT_S


def test_taint_is_removed_after_a_lost_reply(tmp_path):
    for name, script in TAINT_SERVICE_STUBS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "taints").touch()
    subprocess.run([SOURCE_DIRECTORY / "packaging/kubernetes/rackpool-node-taint.sh"], cwd=tmp_path,
                   env={**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert (tmp_path / "taints").read_text() == ""
