# Removing the package left its units running

**Found by** a model-run test, as a lead.

**Symptom.** Nothing stopped the units at `apt remove`. A later stop of `rackpool.service` would lack the program that shuts the rack down cleanly.

**Cause.** The package had no `prerm` script.

**Fix.** `prerm` stops all four units before a removal, but not before an upgrade.

**Test.** `test_debian_package_runs_a_container` runs the packaged script with a stub for `systemctl`. It has not run under systemd.

**Cost.** A removal waits for the units to stop.
