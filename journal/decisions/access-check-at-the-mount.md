# Access to an image is checked at the mount

## Problem

containerd runs any image of its node for any pod, and shares snapshots between all images that claim the
same diffIDs. Isolation depended on the cluster making the kubelet pull before every start: the proxy,
`AlwaysPullImages` and an admission policy. Without one of them, a pod that named another namespace's
private image printed its files.

The snapshotter also gave each shared snapshot one guessed tenant. It moved that tenant at every pull,
overrode it for 10 s, corrected it at `Mounts`, and repaired it with a background pull. Nine known issues
were cases in which the guess was wrong, or kept a pull secret.

## What containerd's source decided

Read in 1.6.20, 2.1.9 and 2.4.4, and tested on 1.6.20, 1.7.24 and 2.1.9.

| Finding | Consequence |
|---|---|
| `NewTask` reads the container's record and then calls `Mounts` | The check is there. A `Mounts` call that finds no container is one of containerd's own reads, for users and `VOLUME`s |
| CRI takes a container's configuration from its image id, and its layers from the first cached name of that id | Both are checked: the id in the container's metadata, and the chain id under its snapshot |
| An image volume is mounted from the result of `Prepare`, and its key has the pod's id | It is checked in `Prepare` |
| A checkpoint image is read through a `View` whose key names no pod | That view is refused |
| CRI ignores the result of `Prepare` for a container, and `Mounts` holds no snapshot lock | `Prepare` mounts nothing for a container, so a slow registry blocks no other pod |
| A pull labels each manifest with its configuration and each index with its entries, and stores only the entry that it selected | The content store tells which manifest containerd chose, and which images exist |
| The kubelet asks `ImageStatus` without naming a pod | The proxy cannot make only an unauthorised namespace pull. `AlwaysPullImages` stays the setup for shared private images and for revocation |

## Options

| Option | Verdict |
|---|---|
| Authorise by chain id | An image with public layers and a secret in `ENV` would leak |
| Require the manifest digest of the name that containerd used | containerd picks any name of the image id. A namespace that has pulled the same configuration with other compression would be refused |
| Require a verified manifest with the container's configuration and top chain id | Chosen. The configuration lists the diffIDs, so the namespace has fetched every byte that it gets |
| Authorise a fallback image from its manifest alone | A forged manifest would get another tenant's local snapshots. Every authorisation is a full pull |
| Report every image as absent, so that the kubelet always pulls | It breaks `Never`, and the kubelet takes an absent image for uid 0 |
| Compare with CRI's `ListImages` | It covers one containerd namespace, lags behind events, and omits pulls in progress. The content store has none of these gaps |

Treating an unknown container as containerd's own read would disable the check if `containerd_socket` named
another containerd. The first such call therefore asks that containerd for the snapshot.

## Refetches

A FUSE read names no tenant, and other tenants' containers wait for the same page. A refetch asks the
reading container's tenant first, and then every tenant that has a record with the layer. The search of
`/proc/PID/fd` for a reader's tenant is gone. Credentials that serve only their own tenant's reads would
need one layer mount and one page cache copy for each tenant.

## Local registries

A namespace's pull refuses a literal loopback or link-local registry without a `[registry.hosts]` table.
Resolving names was rejected: behind a proxy it would add a DNS timeout to every pull, and a second query can
give another address. It is not needed either. Plain HTTP is allowed only for the literal forms, so a
name that resolves to such an address gets a TLS handshake, and no request without a trusted certificate.

## Names with a tag and a digest

The permanent name `NAME:TAG@DIGEST` kept a moving tag from changing another tenant's image, but became
every pod's `imageID`, which skopeo refuses. The mount check now refuses that race. The name remains only
on an image that loses a tag, so that the race does not fail a start either, and is deleted 10 s after the
image's last pull. Deleting it at once would fail any `CreateContainer` that ran before CRI had seen the
deletion. A tag that `ctr` moves gets no such name, so a start in that moment is refused.

## Records

Snapshot records moved into SQLite, one row for each name, so an unconfirmed commit's two names need no
nested record. Rows keep a checksum, since SQLite has none. A damaged row fails only its snapshot. A damaged
page can fail the whole database, which one file for each snapshot could not; the node then refuses
containerd, reports itself unhealthy and deletes nothing.
