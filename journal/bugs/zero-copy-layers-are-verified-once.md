# Zero-copy layers are verified only once

**Found by** the review of the manual's exceptions.

**How it showed.** By reading: hardware damage after the verification gives a zero-copy container wrong bytes instead of an error.

**Cause.** Such a container maps the device's memory, so no software runs between a load and its result.

**Open; no complete fix is possible.** A check can only precede or follow a load. A second reader agreed, and suggested a periodic hash of the pinned
pages with the kill of `PoolLossMonitor`, which would bound the time of the exposure but not prevent it. That was not built. Ordinary mounts verify
every page that they read.

The manual also said that kernels before 6.10 compare a mount only with the node's records. That was outdated: `is_mount_of_layer` checks the loop
device's backing file and size there.

**Test.** None: it needs a DAX device whose memory changes under a mapping.
