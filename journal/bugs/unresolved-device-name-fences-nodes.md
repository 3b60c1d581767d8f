# A slow name lookup of a dead device fenced healthy nodes

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** Devices are listed by name. One has failed and is excluded. A node starts while that name's lookup times out (2 s here; glibc's default is 10 s).

**Effect.** The node is fenced seconds after each join ("did not renew its lease"), and puts exit with 4. Shown twice; the control, whose lookup fails at once, passes.

**Cause.** `ShardClient::probe_devices` runs in `send_batch` of the lease lane, and connects to the excluded device. `EndpointCache::find_endpoint`
resolves on the calling thread until one lookup has succeeded, and caches no failure. By reading, the first probe of a device that only the map names blocks too. This was a regression of 38c124b5.

**Fix.** After the fabric has opened, names are resolved only on the other thread, and a connection fails while there is no result.

**0.3.0** does not have it: the trigger case passes.

**Cost.** The first connection to a device that only the map names fails, and is repeated, if its lookup takes over 10 ms.

**Test.** `test_nodes_stay_attached_beside_an_unresolved_device`.
