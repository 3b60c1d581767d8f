# A pod kept a dead image volume

**Found by** the model-run test of the connectors.

**Symptom.** After the node and its keeper had died, a container with local layers kept running, and its image volume gave
`EIO`, also in new containers of the pod.

**Cause.** The recovery examined only each container's root. containerd mounts an image volume once for each sandbox.

**Fix.** The recovery also finds the host's overlays of pool layers below `image-volumes/SANDBOX_ID`, and kills the
containers and the sandbox of that pod's shim.

**Test.** `test_container_with_a_lost_image_volume_is_killed`.

**Cost.** The pod's containers without the volume are killed too.
