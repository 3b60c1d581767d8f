"""A `restore` that is killed and repeated keeps all that a complete one keeps."""

import itertools
import json
import os
import subprocess


def test_restore_keeps_quotas_and_node_count_after_a_kill_at_each_write(make_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = make_rack(1, "32MiB", pool_file=pool_file, index_capacity=1024)
    rack.run_command("resize", nodes=3)
    rack.run_command("quota", size="8MiB")
    rack.put_value("key", b"value")
    rack.run_command("down", "--keep-pool")
    # Every attempt continues on the same file, so a loss in any of them remains.
    for write_number in itertools.count(1):
        tracer = ["strace", "-o", os.devnull, "-e", "trace=pwrite64",
                  "-e", f"inject=pwrite64:signal=KILL:when={write_number}"]
        result = subprocess.run(tracer + rack.build_command("restore", pool_file),
                                env={**os.environ, "ASAN_OPTIONS": "detect_leaks=0"})
        if result.returncode >= 0:
            break
    assert result.returncode == 0 and write_number > 20
    rack.start_nodes(pool_file=pool_file)
    assert json.loads(rack.run_command("quota", "--json").stdout)["has_own_byte_limit"]
    assert rack.get_status()["pool"]["node_count"] == 3
    assert rack.get_value("key") == b"value"
