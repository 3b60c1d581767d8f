# Pipelined `GET`s missed a short-lived key

**Found by** the test of the gateway, a model-run test.

**Symptom.** On three devices with jitter, `GET begun`, `GET lock`, `GET finished` returned 47, nil and 46, although the writer held `lock`
from before it wrote `begun` until after it wrote `finished`.

**Cause.** `ReadBatch` took a key that both passes missed as absent between them. [Snapshots](snapshot-missed-a-short-lived-key.md) had had
the same defect.

**Fix.** An absent key in the middle of a run is checked against the erase stripes. If it may have been erased, the run ends with it, and
the next round reads the rest. Ending every run at its first absent key would have cost a cache with misses most of its batching.

**Cost.** One more round trip for a batch with such a key.

**Test.** `InterleavingTest.PipelinedGetsNoticeAKeyThatIsInsertedAndErased`.
