# A zero-copy container survived the loss of its pool after a `chmod`

**Found by** the second test of the operator's tools.

**Symptom.** A container mapped a file of its image and then changed its mode. With the node stopped, the keeper did
not kill it when the device lost its pool, and it read another tenant's values from the next pool.

**Cause.** The monitor judged a mapping by `statx` and `read` of its `map_files` entry. After a copy-up, overlayfs sends
both to the upper file, while the page tables still map the device.

**Fix.** For a file without the DAX attribute, the monitor looks up one resident page in `pagemap` and `kpageflags`. An
overlay file whose page is no RAM counts as revoked. A mapping without a resident page can no longer fault one in.
Letting the keeper kill `run`'s containers by name would have missed containerd's, and any other overlay over a mount.

**Test.** The job `copied_up` of `test_mounts_of_a_lost_pool_never_show_the_next_pool`.

**Cost.** The scan after a loss reads one page table range for each file mapping on the host. If a host has a second DAX
file system under an overlay, a process with a copied-up mapping of that one is killed too.

## A regression

`test_pipe_delays_neither_recovery_from_a_lost_pool_nor_down` then failed in a whole run: a container that started 5 s after the loss got `EIO`. Reading every mapping's pages took
about 6 s in the guest, and the mounts were replaced only afterwards, so the container got a revoked layer. That search now comes last, after the quick one and the replacement.
A start between the revocation and the replacement can still get `EIO`, as in 0.2.0.
