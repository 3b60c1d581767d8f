# The system tests left a containerd shim behind

**Found by** a full run of the system tests. A check for shims after each test then named the test.

**Symptom.** A `containerd-shim-runc-v2` without a container outlived 1 of 72 runs of `test_emptying_containerd_repairs_it_after_purge`, with
containerd 1.6. One run of the other tests that start pods left none.

**Cause.** The test stops containerd right after `down --force` has killed a sandbox, so containerd may still be handling that exit. The next
containerd removed the pod without ending its shim, and the fixture stopped only containerd.

**Fix.** After containerd has stopped, the fixture kills each shim with that containerd's socket that has not exited within 1 s.

**Test.** `test_fixture_kills_a_shim_that_containerd_does_not_know`.

**Cost.** None for the product.
