# A slow pull blocked every pod's start

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** During a pull of 44 s that the proxy had not loaded, another tenant's pod with a warm image waited 40 s.

**Cause.** The node loads such an image inside `Prepare`, during which containerd holds a read lock. After any removal, its
garbage collection waits for the write lock, and all later snapshot calls wait behind that.

**Fix.** Once such a load is 1 s old, the node probes that lock with an empty `Update`. After 2 s without a reply it cancels the
load, and containerd downloads the image itself, without the lock. A plain timeout would keep every large image of a direct pull
out of the pool.

**Cost.** That image goes to the node's disk, counted as `pull_failed`. Starts can still wait about 3 s for each such load. The
probe needs `snapshotter.containerd_socket`. A `Prepare` that restores a lost image record or lost tables is not cancelled, because it
has no fallback. If containerd selects another manifest than the proxy, a cancelled image is downloaded twice: 87 s instead of 44 s.

**Test.** `test_load_inside_prepare_blocks_no_pod`.
