# `leave` and `fault restart` bypassed the systemd units

**Found by** the test of the operator's tools.

**How it showed.** Under `rackpool-node.service`, `leave` of a node that had just died exited with 0, and the node served again a second later. After `fault restart`, the node ran outside the unit, and `systemctl stop` missed it.

**Cause.** Both commands acted on the process alone. systemd learnt of a leave only from exit code 0, which a dead or killed node does not give.

**Fix.** The node's and the pool's unit pass their name in `$RACKPOOL_UNIT`, and the start records it in the link `process.unit`. `leave` then enqueues `systemctl stop`, and `fault restart` enqueues `systemctl start`. A start outside a unit removes the record. Letting the next start consume a stop request was the alternative, but that start cannot tell an automatic restart from `systemctl start`.

**Tests.** `test_unit_jobs.py`, with a stub of `systemctl`. The commands were also run under systemd 252.

**Cost.** `fault restart` under a unit includes the unit's delay of 1 s. `leave` stops the node but exits with 1 if `systemctl` fails. An earlier release's `down` does not remove the link.
