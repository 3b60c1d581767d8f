#!/usr/bin/python3
"""Times the longest call of a checked client while a device fails, and while the pool grows."""

import argparse
import json
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

KEY_COUNT = 16_384
# Enough keys for every pipeline to use every shard.
PIPELINE_KEY_COUNT = 64
RESIZE_COMMAND = ("resize", "--pool-size=8GiB", "--index-capacity=4000000", "--nodes=16")
# The flags of `rackpool up`, and the command that runs beside the client.
SCENARIOS: dict[str, tuple[Sequence[str], Sequence[str]]] = {
    **{f"{kind} of device {device}, {transport}":
       (("--devices=4", f"--transport={transport}"), ("fault", kind, f"--device={device}"))
       for transport in ("file", "tcp") for kind, device in (("erase", 0), ("pause", 1))},
    "resize": ((), RESIZE_COMMAND),
}


class Client:
    """Overwrites keys through the gateway, and checks each previous value."""

    def __init__(self, port: int, password: str) -> None:
        self.stream = socket.create_connection(("127.0.0.1", port), timeout=30).makefile("rwb")
        self.write_count = 0
        self.send_commands([("AUTH", "default", password)], "+OK\r\n")

    def send_commands(self, commands: Sequence[Sequence[str]], expected_reply: str) -> None:
        self.stream.write("".join(
            f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
            for words in commands).encode())
        self.stream.flush()
        if (reply := self.stream.read(len(expected_reply)).decode()) != expected_reply:
            raise AssertionError(f"expected {expected_reply!r}, got {reply!r}")

    def time_pipeline(self) -> float:
        sequences = range(self.write_count, self.write_count + PIPELINE_KEY_COUNT)
        commands = [*(("GET", str(sequence % KEY_COUNT)) for sequence in sequences),
                    *(("SET", str(sequence % KEY_COUNT), str(sequence)) for sequence in sequences)]
        previous_values = (sequence - KEY_COUNT for sequence in sequences)
        expected_reply = "".join("$-1\r\n" if value < 0 else f"${len(str(value))}\r\n{value}\r\n"
                                 for value in previous_values) + "+OK\r\n" * PIPELINE_KEY_COUNT
        self.write_count += PIPELINE_KEY_COUNT
        start_time = time.monotonic()
        self.send_commands(commands, expected_reply)
        return time.monotonic() - start_time

    def overwrite_all_keys(self) -> float:
        """Returns the seconds of the longest pipeline."""
        return max(self.time_pipeline() for _ in range(KEY_COUNT // PIPELINE_KEY_COUNT))


def time_longest_call(up_flags: Sequence[str], command: Sequence[str]) -> float:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        def run_command(*arguments: str) -> str:
            return subprocess.check_output(
                [PROGRAM_DIRECTORY / "rackpool", "--rack", f"{directory}/rack", *arguments],
                text=True, timeout=120)

        config = Path(directory, "rack.toml")
        config.write_text('[gateway]\nlisten = ["127.0.0.1:0"]\n')
        try:
            run_command("up", f"--config={config}", "--nodes=4", "--pool-size=1GiB",
                        "--index-capacity=500000", *up_flags)
            address = json.loads(run_command("status", "--json"))["nodes"][0]["gateway_address"]
            client = Client(int(address.split(":")[1]), run_command("token", "create").strip())
            client.overwrite_all_keys()
            event, max_s = executor.submit(run_command, *command), 0.0
            while not event.done():
                max_s = max(max_s, client.time_pipeline())
            event.result()
            # The repair of the second copies begins 2 s after a failure.
            end_time = time.monotonic() + 4
            while time.monotonic() < end_time:
                max_s = max(max_s, client.time_pipeline())
            return max(max_s, client.overwrite_all_keys())
        finally:
            run_command("down")


def summarise_runs(times_s: dict[str, list[float]]) -> dict[str, Any]:
    def make_target(name: str, target: str, samples_s: list[float], max_s: float) -> dict[str, Any]:
        return {"name": name, "target": target, "is_met": max(samples_s) <= max_s,
                "measured": f"No failed call or lost value; longest call "
                            f"{median(samples_s):.3f} s ({min(samples_s):.3f} to "
                            f"{max(samples_s):.3f}, n = {len(samples_s)})",
                "value": median(samples_s), "unit": "s"}

    failover_s = [seconds for name, runs in times_s.items() if name != "resize" for seconds in runs]
    return {
        "targets": [
            make_target("Failure of one of four devices", "No loss, and at most 2 s",
                        failover_s, 2),
            make_target("Growth of the pool, its index and the node count", "No failed call",
                        times_s["resize"], float("inf"))],
        "tables": [{"title": "The longest call of every run",
                    "note": f"One gateway client sends pipelines of {PIPELINE_KEY_COUNT} GETs and "
                            "as many SETs, and checks every reply.",
                    "columns": ["Event", "Seconds"],
                    "rows": [[name, ", ".join(f"{seconds:.3f}" for seconds in runs)]
                             for name, runs in times_s.items()]}]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true", help="one run instead of three")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    times_s = {name: [time_longest_call(*scenario) for _ in range(1 if arguments.quick else 3)]
               for name, scenario in SCENARIOS.items()}
    arguments.output.write_text(json.dumps(summarise_runs(times_s)))


if __name__ == "__main__":
    main()
