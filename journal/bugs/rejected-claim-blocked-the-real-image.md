# A rejected claim blocked the real image outside the proxy

**Found by** the model-run test of lazy starts. It was I11.

**How it showed.** A trusted signer's index claimed another image's chain id, and was rejected. The real image could then be pulled through containerd's own
service, but `ctr run` failed with "the node has lost the record of the image".

**Cause.** containerd reports no pull that finds all its snapshots. A snapshot without a holder pulled only the image in its labels, which is the forged one.

**Fix.** If that pull gives no holder, the snapshotter asks containerd for the images whose top chain is the snapshot's, and pulls one of them without a secret,
as it does for a sandbox. The pull verifies the layers, and a pod's container still needs its own namespace's authorisation.

**Cost.** A mount that fails anyway first tries up to 8 names of each of up to 8 such images. More forged names than that can still hide the real one.

**Test:** `test_rejected_claim_leaves_the_real_image_usable_without_the_proxy`.
