# Reading the code against its specifications

The registry client, the image layer, the mount, the snapshotter, revocation and the pool process's
authentication were read by a model that had written none of them. The question at each boundary was
what a tenant, an image or a registry can make the other side believe.

Sources opened: the OCI image specification (`config.md`, `layer.md`), the first part of the
distribution specification, containerd's unpacker, token client, host configuration and seccomp
profile, Go's `encoding/json/fold.go`, and the request paths of Linux's `fs/fuse/dev.c` and
`kernel/sched/membarrier.c`. overlayfs, libfuse and the CRI protocol were not reread; the statements
about them rest on the existing tests against the real programs.

## Faults

Each but 7 was reproduced against the running system before its fix.

| # | Fault | Effect | Test |
|---|---|---|---|
| 1 | RackPool and containerd read one image configuration differently | Another tenant's files | `test_proxy_refuses_configuration_with_two_readings` |
| 2 | The loopback pool process trusted uid 0 | The whole pool, read and write | `test_container_in_host_network_cannot_open_the_pool` |
| 3 | A request presented the client certificate of any host that it was directed to | The node's identity, used by any registry | `test_redirect_does_not_obtain_client_certificate_of_its_target` |
| 4 | `rackpool run` permitted the keyring calls | State shared by the host and all tenants | `test_container_cannot_use_keyrings_or_other_state_without_a_namespace` |
| 5 | One tenant could hold all of the mount's background requests | Other tenants' reads hung | `test_waiting_read_ahead_of_one_tenant_blocks_no_other_tenant` |
| 6 | A writable layer deeper than the descriptor limit could not be removed | Disk space lost, descriptors exhausted in each cleanup | `test_cleanup_removes_tree_that_is_deeper_than_the_descriptor_limit` |
| 7 | An unknown `rootfs.type` was accepted; the specification requires an error | None known | `ResolveTest.NamesTheDefectOfMalformedManifest` |
| 8 | containerd resolved a tag again after the proxy had verified it | Another tenant's files, through a race | `test_containerd_gets_only_the_image_that_the_proxy_verified` |

### 1. Two readings of one configuration

containerd reuses any snapshot on its node whose chain id an image claims. The CRI proxy prevents
that by verifying the diffIDs first, and then checks that containerd saw the same configuration
digest. That assumes that equal bytes mean equal diffIDs.

They did not. RackPool preferred the member with the exact name. Go takes the last member whose name
matches under Unicode case folding. An image with its own layers under `diff_ids` and a private
image's under `DIFF_IDS` passed the proxy, and its container read the private image's file. So did
`diff_idſ`, with a long s, and a second `RootFS` object.

| Option | Verdict |
|---|---|
| Imitate Go: the last match wins | Go also merges repeated objects field by field. Any remaining difference is the same fault again |
| Refuse folded duplicates at every depth | Labels are maps, in which `Name` and `name` are legal |
| Refuse them in the top two levels, which hold every member that RackPool reads | Chosen |

Lookups fold the long s and the Kelvin sign too. Otherwise a lone `diff_idſ` would be an image
without layers for RackPool, and a registry could send containerd another manifest for it.

### 2. Root in a container is root on loopback

Without credentials, the pool process asked the kernel for the uid of its peer's socket. A container
in the host's network, from `--net-host` or a pod's `hostNetwork`, has uid 0 and was admitted.

A secret in the `open` request was the first idea, and is not enough: containers have `CAP_NET_RAW`
and could capture it, along with every page. A Unix socket would stop the transport from being TCP.
`up`, `pool` and `torture` now create credentials when they are given none, so a rack always uses TLS.

### 3. Whose client certificate

A redirect or a token realm at another host got that host's client certificate. A registry without
any configuration could therefore name a private registry's token server as its realm, and receive
the node's token as the next request's `Authorization`. The test shows the redirect. containerd uses
one TLS configuration, the registry's, for all three kinds of request. Doing the same removed a
parameter and a branch.

### 4. System calls without a namespace

The absence of a seccomp profile was documented, but the default still gave every container the
keyring of uid 0. containerd's profile is an allow list of several hundred names. A deny list of eight
covers the calls that need no capability and reach state outside the namespaces. Median of 40
alternating runs of runc on a loaded machine: 49.2 ms of CPU without it, 51.5 ms with it; 69.7 and
69.3 ms elapsed.

### 5. Background requests belong to the mount

Each tenant had its own threads for reads that wait, but the kernel has one counter: at
`max_background` unanswered read-ahead requests, every further one blocks. With its registry stopped
and its pages evicted, one tenant reached 16,384 through `posix_fadvise`. Another tenant's read of
resident pages then did not return in 20 s.

| Option | Verdict |
|---|---|
| Refuse only read-ahead, which the kernel repeats | A request does not say whether it is read-ahead, and its size may be one page |
| Keep one request for each thread | Threads can be created and ended without limit |
| Turn off `FUSE_CAP_ASYNC_READ` | Removes the counter, but also read-ahead's overlap with every start. Not measured |
| One mount for each tenant | The real isolation; it needs a keeper and a journal for each |
| At most 4,096 waiting reads for each tenant, then `EIO` | Chosen, and later [replaced](waiting-reads-and-load-limits.md). Only that tenant loses. Four such tenants together still block the rest |

### 6. Deep trees

`std::filesystem::remove_all` holds one descriptor for each level. `rackpool run` already used
`rm -rf --one-file-system` for that reason; the snapshotter and `down` now share that function.

### 8. The tag was resolved twice

A registry can answer RackPool and containerd differently for one tag. The proxy noticed and failed
the pull, but containerd had by then stored the unverified image under the tag. The first guess was
that `AlwaysPullImages` made this harmless, because the kubelet starts a container by the id of a
successful pull. But CRI finds an id's root file system through one of its names, and for a moment the
tag is still listed under the old id. With containers being created from the verified id while such
pulls ran, one of 37 got the other tenant's snapshot, in the third attempt.

| Option | Verdict |
|---|---|
| Remove the image after a mismatch | Too late for the race, and its id may be the other tenant's real image |
| Pull by digest, and keep tags in the proxy | Every other call of the image service would need rewriting, and the tags storing |
| Pull by the digest of the platform's manifest | The pod's status would no longer show the index digest |
| Pull by the digest that the tag resolved to, then copy the record to the tag through containerd's own API | Chosen |

The same experiment then created 288 containers in 25 attempts, all on the right snapshot. The earlier
test expected the mismatch error; its replacement asserts that containerd never asks for the tag, and
a second one keeps the error covered with an index that the two read differently.

## Suspected, and harmless

| Suspicion | Why it does not hold |
|---|---|
| A layer whose bytes are `CHAIN_ID DIFF_ID` has another image's chain id | It is no tar archive, so it is refused (tested with fault 1). Tree names also include the layer count |
| A descriptor of size 0 passes the access check without a byte, and learns the true size from the error | A range of no bytes counts as complete only after a 2xx response |
| Another registry redirects a blob request to the victim's repository | The origin is recorded for the repository that was asked, and `Authorization` is dropped for good at the first other origin |
| A tenant with an empty name reaches the shared page namespace | Empty names are refused, and pages are another object kind |
| A lying registry poisons a refetch | Each page is hashed before it is stored or returned |
| `trusted.overlay.*`, `user.overlay.*` or a 0:0 device in an image steers overlayfs | The first is dropped, the second needs `userxattr`, and the merge removes the third |
| An image's devices or setuid files work on the host | The mount is `nodev,nosuid` below a 0700 directory; `/etc/passwd` is opened with `RESOLVE_IN_ROOT` |
| Node state is readable by other users | On a live rack, all is below 0700 directories, and sockets, keys and the pool are 0600. Metrics name no tenant |
| A power loss empties a pinned record during a credential update | The catalog synchronises the new file before the rename |
| A replayed FUSE request answers a newer one | The kernel never reuses a request id on a connection |
| `membarrier` skips a thread that then stores | It interrupts every CPU that runs a registered process, and waits. Any other thread takes the pending signal on its return to user mode |
| The challenge's `scope` is ignored, where containerd adds it | Deliberate: the client asks for the pull scope of its repository only |
| The sizes in manifest and configuration descriptors are not compared | The digests are, and both documents have size limits |

## Known, and left

- **An opaque marker in a layer's root directory hides nothing,** although the specification says that
  it hides all siblings. overlayfs ignores the attribute on a layer's root, and one chain id must give
  one tree whether the pool or containerd's fallback serves it.
- **The read timeout starts when a read leaves its tenant's queue,** so with more than 16 waiting, the
  later ones get `EIO` after a multiple of it.
- **`rackpool-pool`, started by hand without credentials,** still has the plaintext listener of fault 2.
- **An image record stores the whole authentication file,** not only the entries of the registry and
  its mirrors. The record is 0600.
