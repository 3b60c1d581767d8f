"""Known issues: `up` of an existing pool file."""

import shutil
from contextlib import suppress

import pytest

from rack_driver import EXIT_CORRUPT, wait_until


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only the change count identifies a copy, and only nodes raise it.")
def test_copy_of_a_served_pool_file_without_nodes_is_refused(make_rack, create_rack, tmp_path):
    pool_file, copy = tmp_path / "pool", tmp_path / "copy"
    rack = make_rack(1, "16MiB", None, transport="tcp", pool_file=pool_file)
    rack.put_value("key", b"saved")
    rack.run_command("leave")
    shutil.copy(pool_file, copy)
    result = create_rack().run_command("up", transport="tcp", pool_file=copy, check=False)
    assert result.returncode == EXIT_CORRUPT, result.stderr


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The pool file stores the states of links, and `up` does not reset them.")
def test_up_succeeds_after_down_with_a_cut_link(make_rack, tmp_path):
    rack = make_rack(2, "32MiB", pool_file=tmp_path / "pool")
    rack.inject_fault("cut", 1)
    rack.run_command("down")

    def has_logged_cut_link():
        with suppress(FileNotFoundError):
            return "the link of node 1 is cut" in rack.read_log(1)

    assert not has_logged_cut_link()
    with rack.spawn_command("up", pool_file=tmp_path / "pool") as process:
        # `up` reports the error only after 20 s, and completes if the link is healed earlier.
        wait_until(lambda: process.poll() is not None or has_logged_cut_link())
        exit_code = process.poll()
        rack.run_command("fault", "heal", "--all", check=False)
    assert exit_code == 0, "node 1 cannot join, because its link is still cut"
