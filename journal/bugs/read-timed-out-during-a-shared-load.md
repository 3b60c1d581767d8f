# A lazy read timed out while its fill waited for another image's load

**Found by** a model-run review of the [fix of concurrent fills](concurrent-fills-repeated-a-layer.md), which had caused it.

**How it showed.** Two lazily started images shared a layer, of which one span took longer than `images.retry_timeout`. The second image's read got `EIO`, although the registry sent without a pause.

**Cause.** Only the fill's own downloads extended the timeout. Neither the holder of a layer's lock did, nor the fetch of the read's span.

**Fix.** Both waits of `LayerProvider` report the holder's progress, which also reaches the nodes that wait for the fill. A span's fetch counts too, on any node, unless it is a retry:
a registry can repeat wrong bytes for ever. The script's read succeeds after 12 s.

**Cost.** A waiting fill polls a layer's lock more often.

**Tests:** `SlowTransferTest`.
