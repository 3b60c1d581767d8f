"""The package's `prerm` script, beside the processes of the pool's and the node's units."""

import os
import subprocess
from pathlib import Path

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image, list_program_entries
from rack_driver import RACKPOOL, SOURCE_DIRECTORY, list_processes, needs_root


def run_removal_script(rack, stub_directory):
    """Runs `prerm remove` on `rack` instead of the units' rack, with a stub for `systemctl`."""
    (stub_directory / "systemctl").symlink_to("/bin/true")
    script = (SOURCE_DIRECTORY / "packaging/prerm").read_text()
    script = script.replace("/var/lib/rackpool", str(rack.directory))
    script = script.replace("/run/systemd/system", str(stub_directory))
    search_path = f"{stub_directory}:{RACKPOOL.parent}:{os.environ['PATH']}"
    subprocess.run(["sh", "-c", script, "prerm", "remove"], check=True,
                   env={**os.environ, "PATH": search_path, "RACKPOOL_RACK": str(rack.directory)})


def start_unit_processes(rack):
    rack.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=1, pool_size="32MiB")
    rack.run_command("node", "--detach")


@needs_root
def test_package_removal_ends_the_keeper_and_keeps_values(create_rack, registry, tmp_path):
    rack = create_rack()
    start_unit_processes(rack)
    rack.put_value("key", b"saved")
    rack.mount_image(registry.push_image("app", build_image([list_program_entries("echo")])))
    # Like a stop of the node's unit, this ends only the node process.
    rack.run_command("leave")
    nodes_directory = f"{rack.directory}/nodes/"
    assert list_processes(nodes_directory) != []

    run_removal_script(rack, tmp_path)
    assert list_processes(nodes_directory) == []
    assert nodes_directory not in Path("/proc/self/mounts").read_text(errors="replace")
    start_unit_processes(rack)
    assert rack.get_value("key") == b"saved"


def test_package_removal_without_a_rack_creates_nothing(create_rack, tmp_path):
    rack = create_rack()
    run_removal_script(rack, tmp_path)
    rack.assert_removed()
