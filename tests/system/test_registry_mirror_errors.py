"""A mirror's permanent error beside the registry's answer."""

import errno
import time

import pytest

from container_fixtures import evict_pages, generate_bytes, requires_containers
from image_builder import build_image
from test_containerd_registries import MockHandler, MockRegistry

pytestmark = requires_containers


class ErrorHandler(MockHandler):
    """Answers paths that contain `server.error_path` with `server.error_status`."""

    def do_GET(self):
        if self.server.error_path in self.path:
            self.send_reply(self.server.error_status, b"", {"Location": "ftp://127.0.0.1/"})
        else:
            super().do_GET()

    do_HEAD = do_GET


@pytest.fixture(name="start_mirrored_rack")
def provide_mirrored_rack(make_rack, tmp_path):
    with MockRegistry() as registry, MockRegistry() as mirror:
        registry.RequestHandlerClass = mirror.RequestHandlerClass = ErrorHandler
        registry.error_path, registry.error_status, mirror.error_path = "missing", 404, "/"

        def start_rack(mirror_status):
            mirror.error_status = mirror_status
            config = tmp_path / "rackpool.toml"
            config.write_text(
                f'[registry.hosts."{registry.host}"]\nmirrors = ["http://{mirror.host}"]\n')
            return make_rack(nodes=2, pool_size="32MiB", config=config), registry

        yield start_rack
        registry.shutdown()
        mirror.shutdown()


@pytest.mark.deadline
@pytest.mark.parametrize("mirror_status", [400, 501, 307])
def test_registry_answer_outranks_permanent_mirror_error(start_mirrored_rack, mirror_status):
    rack, registry = start_mirrored_rack(mirror_status)
    reference = registry.add_image("v1", build_image([{"data": generate_bytes(1 << 20)}]))
    root = rack.mount_image(reference)
    assert rack.run_command("pull", f"{registry.host}/app:missing", check=False).returncode == 3
    evict_pages(rack)
    registry.error_path, registry.error_status = "/", 403
    assert rack.run_command("pull", reference, check=False).returncode == 7
    start_time = time.monotonic()
    with pytest.raises(OSError) as error:
        (root / "data").read_bytes()
    assert error.value.errno == errno.EIO
    # An outage would last for `images.retry_timeout`, 120 s.
    assert time.monotonic() - start_time < 60


def test_denied_blob_outranks_permanent_mirror_error(start_mirrored_rack):
    rack, registry = start_mirrored_rack(400)
    reference = registry.add_image("v1", build_image([{"data": b"text"}]))
    registry.error_path, registry.error_status = "/blobs/", 403
    assert rack.run_command("pull", reference, check=False).returncode == 7
