"""The locks of a pool of several devices exclude, and precede, those of the next pool."""

from pathlib import Path


def get_token(rack):
    return int(rack.run_command("lock", "name", "--", "printenv", "RACKPOOL_FENCING_TOKEN").stdout)


def test_tokens_exceed_those_of_devices_whose_clock_was_ahead(create_rack, monkeypatch, tmp_path):
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path))
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    rack = create_rack()
    with monkeypatch.context() as patch:
        for name, value in {"LD_PRELOAD": str(library), "FAKETIME": "+10m",
                            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}.items():
            patch.setenv(name, value)
        rack.start_nodes(1, "32MiB", devices=2)
    earlier_token = get_token(rack)
    rack.run_command("down")
    assert get_token(rack.start_nodes(1, "32MiB")) > earlier_token
