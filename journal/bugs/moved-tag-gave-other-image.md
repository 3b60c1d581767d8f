# A moving tag gave another tenant's pod its new image

**Found by** the test of the connectors.

**Symptom.** Two tenants had the same image. While one tenant's tag moved to a private image, 2 of 89
pods of the other tenant ran that private image.

**Cause.** CRI finds the layers of an image id through the first of its cached names (`References[0]` in
containerd 1.6.20, 1.7.24, 2.1.9 and 2.4.4). That was a tag. The proxy changed the tag's record, and the
cache followed only with the event, so in between the old id resolved to the new image.

**Fix.** CRI sorts a name with both a tag and a digest before all others. The proxy creates such a name,
whose target never changes, and waits until CRI has it. It does so before it tags an image, before it
moves a tag away from one, and before any pull of a tagged image succeeds. That also protects the
image from tags that containerd or `ctr` moves.

| Option | Verdict |
|---|---|
| Delete the tag, wait for the event, and create it again | A `CreateContainer` that has already read the names still gets the new image, and the name is absent meanwhile |
| Keep tags only in the proxy | `crictl create` and `ctr run` by tag would fail, and a pod's status would show no tag |
| A fixed tag that sorts first | Every pod's status would show that tag as its image |

**Test.** `test_moving_tag_does_not_change_image_of_other_tenant` delays the tag's event, which makes the
race certain.

**Cost.** The first pull of an image takes one more transaction of containerd and one more event. A
container's `imageID` reads `NAME:TAG@DIGEST` instead of `NAME@DIGEST`.
