# A checkpoint image gave a container another tenant's layers

**Found by** reading containerd's source for the test of the connectors. The second test of the connectors
reproduced it on containerd 2.1.9.

**Symptom.** A tenant pulled an image with the annotation `org.criu.checkpoint.container.name` through
the proxy. The snapshot of its container had another tenant's private chain as its parent. Starting that
container, which needs CRIU, was not tried.

**Cause.** For such an image, `CreateContainer` reads `config.dump` from its files and pulls the base image
named there itself. containerd reuses any snapshot whose diffIDs that image claims, and only the proxy
verifies them.

**Fix.** The proxy refuses an image whose index or manifest has that annotation, as Go would decode it.
Verifying the base image in the proxy would not do: the file can name a tag, which containerd resolves again.

**Test.** `tests/system/test_containerd_checkpoints.py`.

**Cost.** A pod cannot be restored from a checkpoint image.
