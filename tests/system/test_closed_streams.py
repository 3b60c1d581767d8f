"""Commands that start with a closed standard stream."""

import os
import subprocess

import pytest


def run_without_streams(rack, descriptors, *arguments, **options):
    def close_descriptors():
        for descriptor in descriptors:
            os.close(descriptor)

    return subprocess.run(rack.build_command(*arguments, **options), capture_output=True,
                          stdin=subprocess.DEVNULL, preexec_fn=close_descriptors, timeout=60)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_output_to_a_closed_stream_fails_and_reaches_no_file(create_rack, tmp_path, transport):
    rack = create_rack()
    options = {"nodes": 1, "pool_size": "32MiB", "pool_file": tmp_path / "pool",
               "transport": transport}
    assert run_without_streams(rack, [0, 2], "up", **options).returncode == 0
    rack.put_value("key", b"saved")

    for arguments in [("export", "-"), ("export", "/dev/stdout"), ("list",)]:
        result = run_without_streams(rack, [1], *arguments)
        assert result.returncode != 0, arguments
        assert b"standard output" in result.stderr or b"/dev/stdout" in result.stderr
    assert run_without_streams(rack, [0], "import", "-").returncode != 0
    assert run_without_streams(rack, [0], "put", "key").returncode != 0
    assert run_without_streams(rack, [0, 1, 2], "export", tmp_path / "backup").returncode == 0
    assert run_without_streams(rack, [2], "import", tmp_path / "backup").returncode == 0

    rack.run_command("down")
    rack.run_command("up", **options)
    assert rack.get_value("key") == b"saved"
