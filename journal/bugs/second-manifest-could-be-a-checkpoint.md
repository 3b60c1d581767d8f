# The manifest that containerd selected could be a checkpoint

**Found by** the test of a6bbeea, a model-run test, by reading.

**How it showed.** The proxy accepted an index with a checkpoint image if containerd selected that entry and the proxy another. It was
reproduced with containerd 1.7, which restores no checkpoints. No index is known for which 2.1 selects differently.

**Cause.** Only the proxy's first pull was checked for the annotation.

**Fix.** The second pull gets the same check. It costs nothing.

**Test.** `test_proxy_refuses_a_checkpoint_that_only_containerd_selects`.
