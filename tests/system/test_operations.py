"""Settings files, metrics, alerts and shell completion."""

import re
import socket
import subprocess
import urllib.request

import pytest

from rack_driver import EXIT_OTHER, EXIT_USAGE, RACKPOOL, SOURCE_DIRECTORY, wait_until

PACKAGING = SOURCE_DIRECTORY / "packaging"
SETTINGS = """# A comment
[pool]
nodes = 2
size = "64 mib"

renew_deadline = "1.5s"
cache_mode = "Adversarial"
[metrics]
listen = "off"
"""


@pytest.mark.parametrize("text", [SETTINGS, "\ufeff" + SETTINGS.replace("\n", "\r\n")],
                         ids=["clean", "windows"])
def test_flags_override_the_settings_file(create_rack, tmp_path, text):
    (tmp_path / "settings.toml").write_bytes(text.encode())
    rack = create_rack()
    rack.run_command("up", nodes=3, config=tmp_path / "settings.toml")
    status = rack.get_status()
    assert [node["metrics_address"] for node in status["nodes"]] == [None] * 3
    assert [status["pool"][field] for field in ("capacity_bytes", "renew_deadline_ms", "cache_mode")
            ] == [64 << 20, 1500, "adversarial"]


@pytest.mark.parametrize("text, message", [
    ("[pool]\nnode = 2", ":2: pool.node: unknown setting"),
    ("[pools]\nnodes = 2", ":2: pools.nodes: unknown setting"),
    ("[pool]\nsize = 1024", ":2: pool.size: '1024' is not a size"),
    ("[pool]\nnodes = -1", ":2: pool.nodes: '-1' is not an integer"),
    ("[pool]\nnodes = [1]", ":2: pool.nodes: expected a string"),
    ("\n[pool\n", ":2: "),
    ('[registry.hosts."a:1"]\nallow_plain_http = "yes"', "allow_plain_http: 'yes' is not one of"),
    ("#" * (2 << 20), "exceeds the limit"),
    ("a = " + "[" * 60_000, ":1: "),
    ("a." * 8192 + "a = 1", ":1: a.a: unknown setting"),
    ("a." * 100_000 + "a = 1", "exceeds the limit"),
], ids=range(11))
def test_bad_settings_file_names_the_line(create_rack, tmp_path, text, message):
    (tmp_path / "settings.toml").write_text(text)
    rack = create_rack()
    rack.expect_error(EXIT_USAGE, message, "up", config=tmp_path / "settings.toml")
    rack.assert_removed()


def test_metrics_are_served_on_loopback_and_pass_promtool(rack):
    rack.put_value("key", bytes(100_000))
    wait_until(lambda: rack.get_metrics(1)["rackpool_pool_value_bytes"] >= 100_000)
    address = rack.get_node_status(1)["metrics_address"]
    assert address.startswith("127.0.0.1:")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{address}/metrics").read()
    subprocess.run(["promtool", "check", "metrics"], input=text, check=True)
    assert b'\nrackpool_pool_nodes{state="live"} 3\n' in text


def test_metrics_port_in_use_fails_up(create_rack):
    rack = create_rack()
    with socket.create_server(("127.0.0.1", 0)) as server:
        rack.expect_error(EXIT_OTHER, "cannot serve metrics", "up",
                          metrics_listen="127.0.0.1:%d" % server.getsockname()[1])
    rack.assert_removed()


@pytest.mark.cores(2)
def test_alerts_are_valid_and_documented(make_rack):
    rack = make_rack(1, "32MiB", devices=3, pool_threads=1)
    subprocess.run(["promtool", "check", "rules", PACKAGING / "chart/files/alerts.yml"], check=True)
    alerts = (PACKAGING / "chart/files/alerts.yml").read_text()
    manual = (SOURCE_DIRECTORY / "docs/monitoring.md").read_text()
    alert_metric_names = set(re.findall(r"rackpool_\w+(?![\w*])", alerts))
    wait_until(lambda: alert_metric_names <= {key.partition("{")[0] for key in rack.get_metrics()})
    assert [name for name in re.findall(r"alert: (\w+)", alerts) if name not in manual] == []


@pytest.mark.parametrize("line, expected", [
    ("st", "status"),
    ("--rack up --node 1 era", "erase"),
    ("up --pool-s", "--pool-size"),
    ("up --transport t", "tcp"),
    ("pull --q", "--quiet"),
    ("fault res", "restart resume"),
    ("lock name -- st", ""),
])
def test_shell_completion(line, expected):
    script = """source "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                _rackpool_complete "$1" "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"
                echo "${COMPREPLY[*]}" """
    output = subprocess.check_output(
        ["bash", "-c", script, "bash", PACKAGING / "completion.bash", RACKPOOL, *line.split()])
    assert output.decode().strip() == expected


def test_metrics_show_no_live_node_when_all_are_cut_off(rack):
    rack.run_command("fault", "cut", "--all")
    metrics = rack.get_metrics()
    assert (metrics["rackpool_node_live"], metrics['rackpool_pool_nodes{state="live"}']) == (0, 0)
