# Removing the package left its units running

**Found by** a model-run test, as a lead.

**Symptom.** Nothing stopped the units at `apt remove`. A later stop of `rackpool.service` would lack the program that shuts the rack down cleanly.

**Cause.** The package had no `prerm` script.

**Fix.** `prerm` stops all four units before a removal, but not before an upgrade.

**Test.** `test_debian_package_runs_a_container` runs the packaged script with a stub for `systemctl`.

The package also ran once under systemd 252, as process 1 of private namespaces. A reinstallation kept the rack's processes, and a removal stopped
`rackpool.service` with a running container, or the pool's and the node's units. Values survived a removal and a new installation. For the mount keeper, see
[removed-package-left-the-keeper.md](removed-package-left-the-keeper.md).

**Cost.** A removal waits for the units to stop.
