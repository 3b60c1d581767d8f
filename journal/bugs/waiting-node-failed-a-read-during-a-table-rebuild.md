# A node that waited for another's rebuild of a layer table failed its read

**Found by** the model-run test of images.

**Symptom.** Two nodes and the pool lacked a layer table. One node downloaded the layer for longer than
`images.retry_timeout`. The other gave `EIO` at the timeout, although the registry never failed.

**Cause.** `LayerProvider::open_layer` reported progress only for its own download.

**Fix.** It also reports the lock holder's progress, through `SingleFlight::on_holder_progress`.

**Test.** `RefetcherTest.LongWaitForAnotherNodesTableRebuildFailsNoRead`.

**Cost.** Such a waiter polls the pool at intervals of up to 250 ms instead of 1 s.
