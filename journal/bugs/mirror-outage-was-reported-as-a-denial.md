# One failed request to a mirror gave a container EIO

**Found by** the second test of the connectors. The mirror answered 503 for 3 s, and the registry behind it
401 or 404. The read failed at once.

**Cause.** A mirror had one attempt, and the last endpoint's final error replaced its transient one.

**Fix.** If no endpoint succeeds, the mirrors with an outage get their remaining attempts. An outage of a
mirror or of a descriptor's URL makes the error an `io_error`. A refetch now tries its other credentials after
such an error too, or a dead mirror would hide the registry's denial of the first ones. `check_blob_access`
keeps the refusal, because the node's health probe counts it as an answer.

**Test.** `MirrorTest.RefetchWaitsForTheMirrorIfTheRegistryLacksTheLayer`, the two tests after it, and
`DescriptorUrlTest.OutageIsNotHiddenByADenialOfTheRegistry`.

**Cost.** While a mirror is down, a pull of a missing or denied image takes all retries, and exits with 1
instead of 3 or 7.
