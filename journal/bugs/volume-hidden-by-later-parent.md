# A later volume hid the volumes under it

**Found by** the test of the operator's tools.

**How it showed.** With `run -v A:/data/sub:ro -v B:/data`, the container read and wrote `B/sub`, and `run` exited with 0.

**Cause.** The volumes were mounted in the order of the command line.

**Fix.** They are sorted by the depth of their path in the container. The files of `--net-host` stay first, so that a volume at `/etc` gets no mount points.

**Test.** `test_volume_is_not_hidden_by_a_later_parent`.

**Cost.** Under a read-only parent, a missing mount point is now an error in either order.
