# Operating under Kubernetes

## One printed setup

The manual had a short setup without the proxy, under which an image could claim another tenant's layer.
On containerd 2.1 its `disable_snapshot_annotations = false` also makes CRI bypass the transfer service,
and with it the image verifiers. `containerd-config` prints the one safe setup, and the tests' containerd
runs on nothing else.

A drop-in file would have been simpler than `--merge`. In containerd 1.x, however, an import replaces a
plugin's whole table, which would drop the operator's runtime and CNI settings.

The first version printed a manual step for 1.6, a symbolic link for the kubelet's disk statistics. The
first run under a real kubelet showed the cost of forgetting it: the eviction manager fails on every pass.
The proxy now creates the link.

## Keeping pods off a failed node

| Option | Verdict |
|---|---|
| Proxy the runtime service too, and report it not ready | Not built. A dead node process would also stop the kubelet from probing and killing pods |
| node-problem-detector | Not built. It sets a condition, which the scheduler ignores without a second controller |
| A DaemonSet that sets a taint | Not built. Its own image would come from the node that has failed |
| A host service that sets a taint | Chosen |

In one run on a heavily loaded machine, the taint appeared 6.4 s after a kill, 5.5 s after a cut or a
stall, and 12.3 s after a pause, where each check must time out.

A second thread for the HTTP server exceeded an idle node's limit of 10 threads. One is enough, because a
fenced node refuses a session at once.

## Containers without a mount

`down` finds containers by the `upperdir` of each process's root. containerd or the node may be dead, so
neither can be asked, and a snapshot's record does not say whether its container runs. An upgrade trial
from 0.1.0 then showed the same fault by another route: a container stayed `Running` on the replaced mount
and could not find `sh`. A node that creates a new mount now kills such containers.

## A thousand waiting pulls

gRPC's synchronous server starts a thread for each call, so 2,200 calls that waited for a silent registry
delayed nothing. Writing and running that test found three other faults:

- Cancellation was polled in the progress callback, which starts only after the manifest has arrived.
  Cancelled calls kept their threads. One thread now polls all running pulls.
- No image was unpinned while any pull ran. Now a pull defers only its own tenant's.
- 1,100 simultaneous pulls of one image took 58 s. With one forwarded request shared among simultaneous
  pulls, no write for a tag that is already right, and a backoff in the wait for the tag, two runs took 8
  and 17 s. These are whole tests on a loaded machine, and the three changes were not timed separately.

Not forwarding a pull at all when containerd has the image would be faster still. We rejected that, because
a verifier could then never withdraw an image.
