# The former host of a TCP pool kept the old address

**Found by** the test of the rack directory's fixes, a model-run test. It was a regression; 0.2.0 did not have it.

**Symptom.** The pool process moved to another machine, and the old machine's node was started with the new address.
The node worked, but `status`, `export` and applications still went to the old address.

**Cause.** A node did not publish its address if the rack directory had the settings of a pool process, which remain
after a stop. A node with unchanged settings never looked at the published address, so a restart did not help.

**Fix.** A node publishes an address that answers if the published one does not and no pool process runs here. It checks
that at each start while the two addresses differ. If running nodes are waiting for a stopped local pool process, and
the address belongs to another pool than the local file, the node is refused.

**Tests.** `test_rack_directory.py`: `test_former_host_of_a_pool_publishes_its_new_address` and
`test_wrong_address_does_not_redirect_a_rack_whose_pool_process_is_stopped`.

**Cost.** A silent pool process delays the restart of a node by seconds if its address is not the published one.
