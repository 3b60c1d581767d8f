"""A pool file whose file system fills up under running nodes."""

import errno
import random
import subprocess

import pytest

from rack_driver import EXIT_FULL, IS_SANITIZED, needs_root

MIB = 1 << 20


@pytest.fixture(name="file_system")
def mount_small_file_system(tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def fill_file_system(path):
    with pytest.raises(OSError) as error, open(path, "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))
    assert error.value.errno == errno.ENOSPC


def test_new_pool_file_is_not_sparse(make_rack, tmp_path):
    pool_file = tmp_path / "pool"
    make_rack(1, "64MiB", pool_file=pool_file)
    assert pool_file.stat().st_blocks * 512 >= 64 << 20


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs madvise and ptrace")
def test_pool_in_memory_is_refused_if_it_cannot_be_populated(create_rack):
    rack = create_rack()
    strace = ["strace", "-f", "--detach-on=execve", "-o", "/dev/null", "-e", "trace=madvise",
              "-e", "inject=madvise:error=ENOMEM"]
    result = subprocess.run([*strace, *rack.build_command("up", nodes=1, pool_size="64MiB")],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "cannot allocate the pool" in result.stderr
    assert not (rack.directory / "pool").exists()


@needs_root
@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_full_tmpfs_fails_no_put_and_fences_no_node(file_system, make_rack, transport):
    rack = make_rack(2, "40MiB", None, pool_file=file_system / "pool", transport=transport)
    incarnations = [rack.get_node_status(node)["incarnation"] for node in range(2)]
    fill_file_system(file_system / "filler")
    values = {f"key-{seed}": random.Random(seed).randbytes(MIB) for seed in range(12)}
    for key, value in values.items():
        rack.put_value(key, value, node=1)
    assert all(rack.get_value(key) == value for key, value in values.items())
    assert [rack.get_node_status(node)["incarnation"] for node in range(2)] == incarnations
    rack.run_command("check")


@needs_root
def test_pool_that_exceeds_its_file_system_is_refused(file_system, create_rack):
    create_rack().expect_error(EXIT_FULL, "has only 64", "up", nodes=1, pool_size="64MiB",
                               pool_file=file_system / "pool")
    assert list(file_system.iterdir()) == []
