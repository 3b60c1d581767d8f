"""A stop after a logout must save the snapshot, or fail and keep the values in memory."""

import subprocess

import pytest

import test_missing_pool
from rack_driver import EXIT_OTHER, needs_root
from test_kept_pool import save_value
from test_missing_pool import remove_shared_memory

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
@pytest.mark.parametrize("has_logout", [False, True], ids=["control", "trigger"])
def test_values_survive_a_stop_beside_a_full_disk(unprivileged_rack, tmp_path, transport,
                                                  has_logout):
    rack, machine = unprivileged_rack

    def run_in_machine(script):
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "sh", "-ec",
                        script, rack.directory], check=True)

    run_in_machine(f'mkdir "$0"; mkfs.ext4 -q -m 0 {tmp_path}/image 64M; '
                   f'mount -o loop {tmp_path}/image "$0"; rmdir "$0/lost+found"; '
                   'chown 65534 "$0"; chmod 700 "$0"')
    save_value(rack, transport=transport)
    rack.put_value("large", b"x" * (1 << 20))
    run_in_machine('fallocate -l $(($(df -B1 --output=avail "$0" | tail -1) - 300000)) "$0/fill"')
    if has_logout:
        remove_shared_memory(machine)
    for _ in range(2):
        stop = rack.run_command("down", "--keep-pool", reap_timeout=0, check=False)
        assert stop.returncode == EXIT_OTHER and "only in" in stop.stderr
    # Another logout follows the failure.
    if has_logout:
        remove_shared_memory(machine)
    run_in_machine('rm "$0/fill"')
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    remove_shared_memory(machine)
    rack.run_command("up", nodes=1, pool_size="16MiB", transport=transport)
    assert rack.get_value("key") == b"saved"
