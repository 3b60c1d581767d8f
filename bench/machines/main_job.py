#!/usr/bin/python3
"""One machine's part of the main job on a rack of separate machines. See bench/README.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from link_probe import ProbeHandler, ProbeServer, parse_address, probe_peers  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from machine_samples import write_samples  # noqa: E402

QUANTILE_COUNT = 500
FAULT_CYCLE = (("pause", "resume"), ("kill", "restart"), ("cut", "heal"))
FAULT_DURATION_S = 2.5
REMOVAL_TIMEOUT_S = 10
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}

Record = dict[str, Any]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def serve_images(options: argparse.Namespace) -> Record:
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    with (tempfile.TemporaryDirectory() as temporary_directory,
          start_registry(Path(temporary_directory, "registry"), options.listen) as registry):
        for index, image in enumerate(json.loads((options.directory / "images.json").read_text())):
            registry.link_image(options.directory.absolute() / image["layout"],
                                f"service{index}", "1")
        print(f"listening on {registry.host}", file=sys.stderr, flush=True)
        signal.sigwait(STOP_SIGNALS)
        return {"served_bytes": registry.count_blob_bytes()}


def sample_machine(options: argparse.Namespace) -> Record:
    write_samples(options.output, options.interface, options.interval_s, options.duration_s)
    return {}


def serve_probes(options: argparse.Namespace) -> Record:
    with ProbeServer(parse_address(options.listen), ProbeHandler) as server:
        print("listening on %s:%s" % server.socket.getsockname(), file=sys.stderr, flush=True)
        server.serve_forever()
    return {}


def describe_phase(options: argparse.Namespace) -> Record:
    return {"phase": options.phase, "start_time": options.start_time,
            "duration_s": options.duration_s}


def probe_link(options: argparse.Namespace) -> Record:
    latencies_s = sorted(probe_peers(options.peers.split(","), options.response_bytes,
                                     options.start_time, options.start_time + options.duration_s))
    quantiles_s = [round(latencies_s[(len(latencies_s) * index - 1) // QUANTILE_COUNT], 6)
                   for index in range(1, QUANTILE_COUNT + 1) if latencies_s]
    return {**describe_phase(options), "probes": {"call_count": len(latencies_s),
                                                  "quantiles_s": quantiles_s}}


def run_rackpool(options: argparse.Namespace, *arguments: object) -> str:
    command = [PROGRAM_DIRECTORY / "rackpool", "--rack", options.rack, "--node", options.node,
               *arguments]
    result = subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, text=True,
                            capture_output=True, timeout=options.timeout_s)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: "
                           f"{result.stderr[-300:]}")
    return result.stdout


def read_counters(options: argparse.Namespace) -> dict[str, float]:
    """Returns nothing while the node is down."""
    try:
        rows = [line.split() for line in run_rackpool(options, "metrics").splitlines()]
    except (RuntimeError, subprocess.TimeoutExpired):
        return {}
    return {row[0].removeprefix("rackpool_"): float(row[1]) for row in rows
            if row[0].endswith(("_total", "_sum"))}


def list_arrivals(options: argparse.Namespace) -> list[tuple[float, int, int]]:
    """Returns the time, image and variant of this node's starts, of a stream that all share."""
    images = json.loads(options.images.read_text())
    variant_count = len(images[0]["outputs"])
    if options.rollout is not None:
        return [(0, options.rollout, options.node % variant_count)]
    generator, arrivals, due_s = random.Random(options.seed), [], 0.0
    while options.starts_per_s and (
            due_s := due_s + generator.expovariate(options.starts_per_s)) < options.duration_s:
        [image] = generator.choices(range(len(images)),
                                    [1 / (rank + 1) for rank in range(len(images))])
        arrivals.append((due_s, image, generator.randrange(variant_count)))
    return arrivals[options.node::options.node_count]


def remove_image(options: argparse.Namespace, reference: str) -> str:
    """Waits until the container is deleted and the node is available. Returns the last error."""
    containers = options.rack / f"nodes/{options.node}/containers"
    deadline = time.monotonic() + REMOVAL_TIMEOUT_S
    while containers.exists() and os.listdir(containers) and time.monotonic() < deadline:
        time.sleep(0.005)
    while True:
        try:
            run_rackpool(options, "remove", reference)
            return ""
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            if "exited with 4" not in str(error) or time.monotonic() > deadline:
                return str(error)
        time.sleep(0.1)


def run_start(options: argparse.Namespace, image: int, variant: int) -> Record:
    """Times are seconds since the phase's start. The removal makes the next start a first one."""
    reference = f"{options.registry}/service{image}:1"
    expected = json.loads(options.images.read_text())[image]["outputs"][variant]
    origin = time.monotonic() - (time.time() - options.start_time)
    record: Record = {"begin_s": time.monotonic() - origin}
    try:
        digest, byte_count, end_time, main_time, run_ns, queue_ns, _ = run_rackpool(
            options, "run", "--env=READER_PROFILE=1", reference, "--", "bench/read_working_set",
            "bench/common", f"bench/{variant}").split()
        record |= {"is_correct": f"{digest} {byte_count}" == expected, "bytes": int(byte_count),
                   "main_s": float(main_time) - origin, "end_s": float(end_time) - origin,
                   "run_s": int(run_ns) / 1e9, "queue_s": int(queue_ns) / 1e9}
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        record["error"] = str(error)
    if error_text := remove_image(options, reference):
        record["removal_error"] = error_text
    return {**record, "removed_s": time.monotonic() - origin}


def offer_starts(options: argparse.Namespace) -> list[Record]:
    """Runs one start at a time. A start that cannot begin within the phase is dropped."""
    records = []
    for due_s, image, variant in list_arrivals(options):
        is_dropped = time.time() > options.start_time + options.duration_s
        sleep_until(options.start_time + due_s)
        records.append({"due_s": due_s, "image": image,
                        **({} if is_dropped else run_start(options, image, variant))})
    return records


def inject_faults(options: argparse.Namespace) -> list[Record]:
    """One node after another fails, so that one is down half of the time."""
    records = []
    for index in range(options.node, int(options.duration_s / FAULT_DURATION_S / 2),
                       options.node_count):
        fault, recovery = FAULT_CYCLE[index % len(FAULT_CYCLE)]
        records.append({"kind": fault, "begin_s": (2 * index + 0.5) * FAULT_DURATION_S})
        sleep_until(options.start_time + records[-1]["begin_s"])
        try:
            run_rackpool(options, "fault", fault)
            time.sleep(FAULT_DURATION_S)
            run_rackpool(options, "fault", recovery)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            records[-1]["error"] = str(error)
    return records


def run_index_client(options: argparse.Namespace) -> Record:
    names = ("thread_count", "key_count", "batch_size", "zipf_exponent", "updates_per_lookup",
             "start_time", "duration_s")
    settings = {"client_index": options.node, "client_count": options.node_count,
                "lookups_per_s": options.lookups_per_s / options.node_count,
                **{name: getattr(options, name) for name in names}}
    return dict(json.loads(subprocess.check_output(
        [PROGRAM_DIRECTORY / "machines_index_client", json.dumps(settings)],
        env={**os.environ, "RACKPOOL_RACK": str(options.rack)},
        timeout=options.start_time - time.time() + options.duration_s + options.timeout_s),
        parse_float=lambda text: round(float(text), 5)))


def run_phase(options: argparse.Namespace) -> Record:
    initial_counters = read_counters(options)
    record = {**describe_phase(options), "node": options.node,
              "lateness_s": max(0, time.time() - options.start_time),
              "is_rollout": options.rollout is not None, "lookups_per_s": options.lookups_per_s}
    with ThreadPoolExecutor() as executor:
        futures: dict[str, Any] = {"starts": executor.submit(offer_starts, options)}
        if options.lookups_per_s or options.insert:
            futures["index"] = executor.submit(run_index_client, options)
        if options.faults:
            futures["faults"] = executor.submit(inject_faults, options)
    for name, future in futures.items():
        if error := future.exception():
            record["error"] = f"{name}: {error}"
        else:
            record[name] = future.result()
    record["counters"] = {name: value - initial_counters[name]
                          for name, value in read_counters(options).items()
                          if value > initial_counters.get(name, value)}
    record["is_correct"] = (all(start.get("is_correct", True) for start in record.get("starts", []))
                            and not record.get("index", {}).get("wrong_answers"))
    return record


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    phase = argparse.ArgumentParser(add_help=False)
    phase.add_argument("phase", help="a name that all machines share")
    phase.add_argument("--start-time", type=float, required=True, help="Unix time")
    phase.add_argument("--duration-s", type=float, default=30)

    serve = commands.add_parser("serve", help="serve the images until SIGINT or SIGTERM")
    serve.set_defaults(run_command=serve_images)
    serve.add_argument("directory", type=Path, help="the directory from export_images.py")
    serve.add_argument("--listen", required=True, metavar="HOST:PORT")

    sample = commands.add_parser("sample", help="record this machine's counters")
    sample.set_defaults(run_command=sample_machine)
    sample.add_argument("output", type=Path)
    sample.add_argument("--interface", required=True, help="the one that reaches the rack")
    sample.add_argument("--interval-s", type=float, default=0.5)
    sample.add_argument("--duration-s", type=float, default=3600)

    responder = commands.add_parser("serve-probes", help="answer 'probe' until killed")
    responder.set_defaults(run_command=serve_probes)
    responder.add_argument("--listen", required=True, metavar="HOST:PORT")

    probe = commands.add_parser("probe", parents=[phase], help="measure the network")
    probe.set_defaults(run_command=probe_link)
    probe.add_argument("--peers", required=True, metavar="HOST:PORT,...")
    probe.add_argument("--response-bytes", type=int, default=1 << 20)

    run = commands.add_parser("run", parents=[phase], help="offer one node's share of a load")
    run.set_defaults(run_command=run_phase)
    run.add_argument("--rack", type=Path, required=True, help="the running node's rack directory")
    run.add_argument("--node", type=int, required=True, metavar="ID")
    run.add_argument("--node-count", type=int, required=True)
    run.add_argument("--registry", required=True, metavar="HOST:PORT")
    run.add_argument("--images", type=Path, required=True, help="images.json from export_images.py")
    starts = run.add_mutually_exclusive_group()
    starts.add_argument("--rollout", type=int, metavar="IMAGE_INDEX",
                        help="start this image on all nodes at once")
    starts.add_argument("--starts-per-s", type=float, default=0, help="of the whole rack")
    index = run.add_mutually_exclusive_group()
    index.add_argument("--insert", action="store_true", help="insert the keys; do this once first")
    index.add_argument("--lookups-per-s", type=float, default=0, help="of the whole rack")
    run.add_argument("--updates-per-lookup", type=float, default=0.1, help="at most 1")
    run.add_argument("--key-count", type=int, default=4_000_000)
    run.add_argument("--zipf-exponent", type=float, default=0.99)
    run.add_argument("--thread-count", type=int, default=4, help="of this node's index client")
    run.add_argument("--batch-size", type=int, default=1024, help="lookups in each call")
    run.add_argument("--faults", action="store_true", help="pause, kill or cut off nodes in turn")
    run.add_argument("--seed", type=int, default=0)
    run.add_argument("--timeout-s", type=float, default=300, help="for each rackpool command")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    record = options.run_command(options)
    print(json.dumps(record))
    return 0 if record.get("is_correct", True) and "error" not in record else 1


if __name__ == "__main__":
    sys.exit(main())
