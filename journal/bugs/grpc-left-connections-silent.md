# The snapshotter left a connection silent while gRPC waited for a descriptor

**Found by** a model-run review of the code.

**Symptom.** A node without free descriptors accepted a connection, and neither answered nor closed it.

**Cause.** The accepting thread initialised gRPC, which aborts if it lacks a resource and so is made to wait.

**Fix.** Another thread initialises it. If that still retries after 2 s, connections are closed and `/healthz` fails. A
slow initialisation that lacks nothing has no timeout.

**Tests.** `test_snapshotter_without_descriptors_answers_or_closes_a_connection`.

**Cost.** One short-lived thread.

**What remains.** A node that initialises gRPC at its start still waits there, and its log names the resource.
