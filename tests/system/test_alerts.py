"""Evaluates the packaged alerts with promtool, on the series that a real node exports."""

import json
import re
import subprocess

import pytest

import test_native_failover
from rack_driver import SOURCE_DIRECTORY, wait_until

add_dead_server = test_native_failover.add_dead_server
pool_file = test_native_failover.pool_file
start_standby = test_native_failover.start_standby

RULE_FILE = SOURCE_DIRECTORY / "packaging/chart/files/alerts.yml"
INSTANCES = ["first:9470", "second:9470"]
# Values are in promtool's notation, with one sample a minute: "START+INCREMENTxCOUNT".
BASELINE = {"up": "1x30", "rackpool_pool_capacity_bytes": "100x30",
            "rackpool_pool_index_capacity": "100x30",
            'rackpool_pool_index_entries{kind="page"}': "40x30",
            "rackpool_image_pulls_total": "0+80x30",
            "rackpool_pool_redundant": "1x30", "rackpool_pool_etcd_reachable": "1x30"}
# For each alert: a series, values that must not fire it, and values that must.
CASES = {
    "RackPoolNodeDown": ("up", "1x29 0", "1x28 0 0"),
    "RackPoolNodeDegraded": ("rackpool_node_degraded", "0x29 1", "0x28 1 1"),
    "RackPoolRepeatedFences": ("rackpool_node_fences_total", "0x29 2", "0x29 3"),
    "RackPoolChecksumMismatch": ("rackpool_node_checksum_mismatches_total", "1x30", "0x29 1"),
    "RackPoolReclamationBacklog": ("rackpool_pool_pending_reclaim_bytes", "9x30", "11x30"),
    "RackPoolValuesNearCapacity": ("rackpool_pool_value_bytes", "79x30", "81x30"),
    "RackPoolIndexNearCapacity": ('rackpool_pool_index_entries{kind="value"}', "39x30", "41x30"),
    "RackPoolTenantNearQuota": ("rackpool_pool_max_quota_usage_ratio", "0.89x30", "0.91x30"),
    "RackPoolWritesRefused": ("rackpool_node_refusals_total", "1x30", "0x29 1"),
    "RackPoolImagesRefetched": ("rackpool_image_refetches_total", "0+29x30", "0+31x30"),
    # rackpool_image_pulls_total counts only the pulls that succeeded.
    "RackPoolPullsFailing": ("rackpool_image_pull_failures_total", "0+19x30", "0+21x30"),
    "RackPoolContainerReadsFailing": ("rackpool_mount_read_failures_total", "1x30", "0x29 1"),
    "RackPoolNodeQuarantined": ("rackpool_pool_quarantined_nodes", "0x15 1x14", "0x14 1x15"),
    "RackPoolDeviceFailed": ('rackpool_pool_devices{state="failed"}', "0x25 1x4", "0x24 1x5"),
    "RackPoolNotRedundant": ("rackpool_pool_redundant", "1x25 0x4", "1x24 0x5"),
    "RackPoolEtcdUnreachable": ("rackpool_pool_etcd_reachable", "1x29 0", "1x28 0 0"),
}


def wait_for_metrics(rack, name_part):
    """Returns the first scrape in which the name of a series contains `name_part`."""
    return wait_until(lambda: name_part in str(metrics := rack.get_metrics()) and metrics)


def build_input_series(metrics, overrides):
    """Every instance reports the constant `metrics`, except for the series in `overrides`."""
    assert set(overrides) <= {"up", *metrics}
    series_values = {name: f"{value:f}x30" for name, value in metrics.items()} | overrides
    input_series = []
    for series, values in series_values.items():
        name, _, labels = series.removesuffix("}").partition("{")
        input_series += [{"series": f'{name}{{job="rackpool",instance="{instance}",{labels}}}',
                          "values": values} for instance in INSTANCES]
    return input_series


def run_rule_tests(directory, tests):
    path = directory / "rule_tests.json"
    path.write_text(json.dumps({"rule_files": [str(RULE_FILE)],
                                "tests": [{"interval": "1m", **test} for test in tests]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


@pytest.mark.cores(2)
def test_each_alert_fires_only_beyond_its_threshold(make_rack, tmp_path):
    rack = make_rack(1, "32MiB", devices=3, pool_threads=1)
    assert set(re.findall(r"alert: (\w+)", RULE_FILE.read_text())) == {*CASES, "RackPoolHostSilent"}
    metrics = dict.fromkeys(wait_for_metrics(rack, "rackpool_pool_index_capacity")
                            | wait_for_metrics(rack, "rackpool_pool_max_quota_usage_ratio"), 0)
    run_rule_tests(tmp_path, [{
        "input_series": build_input_series(metrics, BASELINE | {series: values}),
        "promql_expr_test": [{
            "expr": f'group by (alertname) (ALERTS{{alertstate="firing"}}) # {series}: {values}',
            "eval_time": "30m", "exp_samples": expected_samples}]}
        for alert, (series, normal_values, firing_values) in CASES.items()
        for values, expected_samples in [
            (normal_values, []),
            (firing_values, [{"labels": f'{{alertname="{alert}"}}', "value": 1}])]])


def test_silent_host_fires_one_alert_with_its_name(add_dead_server, create_rack, pool_file,
                                                   tmp_path):
    add_dead_server(b"victim")
    node = create_rack()
    node.run_command("node", "--detach", pool_file=pool_file)
    metrics = wait_for_metrics(node, "rackpool_pool_silent_hosts{")
    expected_alert = {
        "exp_labels": {"job": "rackpool", "host": "victim", "blocks": "pool_process",
                       "severity": "critical"},
        "exp_annotations": {
            "summary": "The pool_process waits until the silent host victim is off. Any node's "
                       "/healthz says why. Power it off and run rackpool fence --host victim"}}
    run_rule_tests(tmp_path, [{
        "input_series": build_input_series(metrics, {}),
        "alert_rule_test": [
            {"alertname": "RackPoolHostSilent", "eval_time": "0m", "exp_alerts": []},
            {"alertname": "RackPoolHostSilent", "eval_time": "1m", "exp_alerts": [expected_alert]},
        ]}])
