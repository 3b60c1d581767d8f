"""Known issues of racks that span several hosts. Each rack directory stands for one host."""

from contextlib import ExitStack, closing

from device_fixtures import needs_library
from expected_failures import expect_promise, is_true_within, mark_known_issue
from rack_application import Application
from rack_driver import BUILD_DIRECTORY
from test_native_failover import DEPARTURES, HAS_LEFT_BIT, read_word

LIBRARY = BUILD_DIRECTORY / "lib/librackpool.so"


@needs_library
@mark_known_issue("The host has no process that could flush the application's lines.")
def test_application_that_is_killed_after_both_units_departs(create_rack, tmp_path):
    """Without a recorded departure, the other hosts power this one off."""
    def join_application():
        application = stack.enter_context(closing(Application(LIBRARY, rack)))
        assert application.call("join") == "ok"
        entries = [entry for entry in rack.get_status()["nodes"] if entry["state"] == "live"]
        return application.process, max(entries, key=lambda entry: entry["id"])

    def has_departed(entry):
        return (read_word(pool_file, DEPARTURES + 8 * entry["id"])
                == entry["incarnation"] | HAS_LEFT_BIT)

    server, rack, pool_file = create_rack(), create_rack(), tmp_path / "memory"
    server.run_command("pool", "--detach", "--standby", pool_file=pool_file, nodes=2,
                       pool_size="64MiB", renew_deadline="120s")
    rack.run_command("node", "--detach", node=0, pool_file=pool_file)
    with ExitStack() as stack:
        early_process, early_entry = join_application()
        late_process, late_entry = join_application()
        early_process.kill()
        early_process.wait()
        rack.run_command("leave", node=0)
        server.run_command("down")
        late_process.kill()
    assert has_departed(early_entry)
    expect_promise(is_true_within(lambda: has_departed(late_entry), timeout_s=4),
                   "the host has not recorded the application's departure after 4 s")
