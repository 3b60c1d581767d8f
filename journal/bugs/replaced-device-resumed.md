# A hung device that resumed after its replacement stopped the pool

**Found by** the model-run test of ordinary use.

**Symptom.** Both processes removed each other's etcd member, and after 2 to 33 s every call blocked.

**Cause.** Nothing told the old process that its address led to another one.

**Fix.** A process exits with an error once its peers have reached another one at its address while it ran. Its exit also closes
the connections that peers and nodes still had to it. Which connection stopped the move was not traced. See [the
design](../decisions/map-lineage.md).

**Cost.** None.

**Test.** `LineageTest.ReplacedProcessFindsItselfADuplicateButARestartedOneNever`, and
`test_second_process_of_a_device_is_refused_or_ends` for the exit.
