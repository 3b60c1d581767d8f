"""A pool file whose file system fills up under running nodes."""

import contextlib
import errno
import random
import shutil
import subprocess

import pytest

from rack_driver import EXIT_FULL, EXIT_NOT_FOUND, IS_SANITIZED, needs_root, wait_until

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


@contextlib.contextmanager
def limit_free_space(directory):
    """Leaves 24 MiB free, so that a larger pool file is created with sparse segments."""
    filler_bytes = shutil.disk_usage(directory).free - 24 * MIB
    subprocess.run(["fallocate", "-l", str(filler_bytes), directory / "filler"], check=True)
    yield
    (directory / "filler").unlink()


@needs_root
def test_new_pool_file_takes_puts_on_a_full_tmpfs(file_system, make_rack):
    rack = make_rack(1, "32MiB", pool_file=file_system / "pool")
    fill_file_system(file_system / "filler")
    rack.put_value("key", bytes(MIB))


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
@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_full_file_system_detaches_the_writer_and_loses_no_value(file_system, make_rack, transport):
    with limit_free_space(file_system):
        rack = make_rack(nodes=2, pool_size="32MiB", pool_file=file_system / "pool",
                         transport=transport)
    saved_value, later_value = (random.Random(seed).randbytes(MIB) for seed in range(2))
    rack.put_value("saved", saved_value, node=0)
    node_before = rack.get_node_status(1)

    fill_file_system(file_system / "filler")
    result = rack.run_command("put", "refused", input=later_value, node=1, check=False)
    assert result.returncode != 0

    (file_system / "filler").unlink()
    if transport == "tcp":
        # The pool process has dropped its mapping, and serves nothing until it is restarted.
        assert "its file system is full" in result.stderr
        rack.run_command("fault", "kill", "--pool")
        rack.run_command("fault", "restart", "--pool")
    wait_until(lambda: rack.run_command("put", "later", input=later_value, node=1,
                                        check=False).returncode == 0)
    node_after = rack.get_node_status(1)
    assert node_after["pid"] == node_before["pid"]
    assert node_after["incarnation"] != node_before["incarnation"]
    for node in range(2):
        assert rack.get_value("saved", node=node) == saved_value
        assert rack.get_value("later", node=node) == later_value
        rack.expect_error(EXIT_NOT_FOUND, "", "get", "refused", node=node)
    rack.run_command("check")


@needs_root
def test_index_that_exceeds_its_file_system_is_refused(file_system, create_rack):
    rack = create_rack()
    options = {"nodes": 1, "pool_size": "64GiB", "pool_file": file_system / "pool"}
    rack.expect_error(EXIT_FULL, "lower index_capacity", "up", **options)
    assert list(file_system.iterdir()) == []
    rack.start_nodes(index_capacity=4096, **options).put_value("key", b"saved")
