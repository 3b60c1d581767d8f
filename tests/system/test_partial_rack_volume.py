"""An application that cannot see the snapshot directory is refused, or its writes are saved."""

import subprocess
import sys

import pytest

from expected_failures import expect_promise
from rack_driver import BUILD_DIRECTORY, SOURCE_DIRECTORY, list_processes, needs_root, wait_until
from test_disk_failures import run_shell
from test_kept_pool import keep_pool, save_value

pytestmark = needs_root


@pytest.mark.parametrize("has_node_volume", [False, True], ids=["control", "trigger"])
def test_saved_write_survives_a_reboot(create_rack, tmp_path, has_node_volume):
    rack = create_rack()
    save_value(rack)
    rack.run_command("leave")
    (tmp_path / "pool-memory").mkdir()
    (tmp_path / "pool").symlink_to("pool-memory/pool")
    script = f"mount --bind {rack.directory}/pool-memory {tmp_path}/pool-memory; "
    if has_node_volume:
        script += f"mount --mkdir --bind {rack.directory}/nodes/0 {tmp_path}/nodes/0; "
    replies = subprocess.run(
        ["unshare", "--mount", "sh", "-ec", script + 'exec "$@"', "sh", sys.executable,
         SOURCE_DIRECTORY / "tests/system/rack_application.py",
         BUILD_DIRECTORY / "lib/librackpool.so", tmp_path], text=True, capture_output=True,
        input='["join"]\n["open_session"]\n["put", "key", "new"]\n["leave"]\n').stdout.split()
    wait_until(lambda: not list_processes(f"{tmp_path}/pool-memory/pool"))
    run_shell(f"umount {rack.directory}/pool-memory")
    keep_pool(rack)
    start = rack.run_command("up", nodes=1, pool_size="16MiB", check=False)
    expected_value = b"new" if replies[:3] == ["ok"] * 3 else b"saved"
    expect_promise(start.returncode == 0 and rack.get_value("key") == expected_value,
                   f"the application got {replies}; up: {start.stderr}")
