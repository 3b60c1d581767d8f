# A shutdown with a running application left the pool file marked as in use

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** On `file`, systemd stopped the rack's unit and then ended an application with SIGTERM. After the reboot,
the unit failed until `restore`.

**Cause.** The application was the file's last writer, and no process remained to mark the file after its death.

**Fix.** `rackpool.service` and `rackpool-node.service` pull in `rackpool-sync.service`, which stops after all ordinary
services and then marks the file with `rackpool sync`. Fencing at the unit's stop would not suffice: the application
rejoins through the kept link, and [a paused one keeps its lock](fenced-application-left-file-in-use.md).

**Remains.** An application that ends later still, as in a unit with `KillMode=none`, and a file system that is
unmounted earlier, such as a remote one.

**Test.** `test_service_restart.py`: `test_pool_file_opens_after_a_shutdown_that_ends_an_application_last`.

**Cost.** One unit and one command.
