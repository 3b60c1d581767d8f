"""Gateway commands that take seconds, because each round trip of their node is delayed."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_driver import Gateway


def test_mget_returns_no_value_with_one_written_over_a_second_after_its_expiry(create_rack):
    # The index is so large that the sweep for expired values does not erase "lease" first.
    gateway = Gateway(create_rack(), nodes=2, transport="tcp", pool_size="1GiB",
                      index_capacity=8_000_000, cache_mode="fast")
    writer, reader = gateway.connect(node=0), gateway.connect(node=1)
    keys = [f"key{index}" for index in range(20_000)]
    writer.run_pipeline([("SET", key, 1) for key in keys])
    gateway.rack.inject_fault("delay", 0, by="1ms")
    gateway.rack.inject_fault("delay", 1, by="5ms")
    start_time = time.monotonic()
    assert reader.call("MGET", *keys) == [b"1"] * len(keys)
    # That MGET had two passes. "lease" must outlive the first pass of the next.
    time_to_live_ms = int((time.monotonic() - start_time) * 800)
    for _ in range(2):
        assert writer.call("SET", "clock", 0) == "OK"
        assert writer.call("SET", "lease", 1, "PX", time_to_live_ms) == "OK"
        expiry_time = time.monotonic() + time_to_live_ms / 1000
        with ThreadPoolExecutor() as executor:
            future = executor.submit(reader.call, "MGET", "lease", "clock", *keys)
            # "clock" counts units of 100 ms since the expiry, so it fits the first load.
            while not future.done() and (clock := int((time.monotonic() - expiry_time) * 10)) < 20:
                assert writer.call("SET", "clock", clock) == "OK"
                time.sleep(0.05)
            reply = future.result()
        assert isinstance(reply, list), reply
        assert reply[0] is None or int(reply[1]) <= 10


@pytest.mark.parametrize("delay, options", [("6ms", ("EX", 3600)), ("9ms", ())],
                         ids=["expiring", "lasting"])
def test_uncontended_exec_commits_after_a_long_transfer(create_rack, delay, options):
    gateway = Gateway(create_rack(), nodes=1, transport="tcp", pool_size="1GiB", cache_mode="fast")
    connection = gateway.connect()
    gateway.rack.inject_fault("delay", 0, by=delay)
    commands = [("SET", key, bytes(2**20), *options) for key in range(60)]
    connection.run_pipeline([("MULTI",), *commands])
    assert connection.call("EXEC") == ["OK"] * len(commands)
