"""bench/machines/containers.py on loopback. Each rack directory stands for one machine."""

import json
import subprocess
import sys
import time

from container_fixtures import requires_containers
from rack_driver import SOURCE_DIRECTORY, format_flags


def start_tool(*arguments, **options):
    return subprocess.Popen(
        [sys.executable, SOURCE_DIRECTORY / "bench/machines/containers.py", *arguments,
         *format_flags(options)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_report(process, exit_code=0):
    output, errors = process.communicate()
    assert process.returncode == exit_code, output + errors
    return json.loads(output)


@requires_containers
def test_nodes_fetch_the_image_once_and_a_wrong_digest_fails(create_rack, tmp_path, request):
    image = tmp_path / "image"
    expected = read_report(start_tool("prepare", image, bytes=0, hashed_directory="/usr/bin"))
    (tmp_path / "wrong.json").write_text(json.dumps({**expected, "digest": "0" * 64}))
    pool = create_rack()
    pool.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=2, pool_size="512MiB")
    server = start_tool("serve", image, listen="127.0.0.1:0")
    request.addfinalizer(server.terminate)
    options = {"registry": server.stderr.readline().removeprefix("listening on ").strip(),
               "pool_address": (pool.directory / "pool.address").read_text().strip(),
               "credentials": pool.directory / "credentials", "start_time": time.time() + 1}
    processes = [
        start_tool("run", node=node, rack=create_rack().directory, expected=path, **options)
        for node, path in enumerate([image / "expected.json", tmp_path / "wrong.json"])]

    reports = [read_report(processes[0]), read_report(processes[1], exit_code=1)]
    assert [report["is_correct"] for report in reports] == [True, False]
    assert [report["digest"] for report in reports] == [expected["digest"]] * 2
    server.terminate()
    assert 1 <= read_report(server)["fetch_ratio"] <= 1.05
