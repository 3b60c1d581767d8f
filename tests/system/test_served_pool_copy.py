"""A copy of a pool file that a pool process is serving."""

import shutil

import pytest

from rack_driver import EXIT_CORRUPT


@pytest.mark.parametrize("transport", ["tcp", "native"])
def test_copy_of_a_served_pool_file_without_nodes_is_refused(make_rack, create_rack, tmp_path,
                                                             transport):
    pool_file, copy = tmp_path / "pool", tmp_path / "copy"
    rack = make_rack(1, "16MiB", None, transport=transport, pool_file=pool_file)
    rack.put_value("key", b"saved")
    rack.run_command("leave")
    shutil.copy(pool_file, copy)
    result = create_rack().run_command("up", transport=transport, pool_file=copy, check=False)
    assert result.returncode == EXIT_CORRUPT, result.stderr
