# Descriptors, and the tables of 0.1.0

## What containerd accepts

Read from `core/remotes` and `core/diff` on containerd's main branch.

| Input | containerd | RackPool |
|---|---|---|
| `data` of the descriptor's size | Uses it, for any descriptor | The same |
| `urls` | Tries them first, without credentials | Tries them last, so images that worked before make no new request |
| SHA-512 | For blobs and manifests. A diffID is always SHA-256 | The same. `ContentDigest` is a second type, so tables keep their format |
| A negative size | Refused | Accepted, because nothing depends on the claim: a request for one byte gives the size |
| Schema 1 | Refused | Refused |

Bytes from `urls` or `data` say nothing about the repository. They earn a grant for one tenant and no origin page,
and the one-byte access check ignores both members: otherwise an image could answer that check itself. The author of
an image chooses a URL, so it gets no credentials and no client certificate. Its policy is that of the registry, not
of a mirror, since a mirror on loopback would permit plain HTTP to this machine's services.

The catalog's index joined a digest and a repository without a separator, which was unambiguous for one digest length
only. Half of a SHA-512 digest could move into the registry's name, and the lookup then read past a record's layers.
Names of several parts use `make_name`, which includes each part's length.

containerd has a new token cache for each pull, and so never shows a registry an old token. RackPool keeps tokens,
and believed the Basic challenge that answered one. It now asks again without the token.

## Tables of 0.1.0

They have some wrong ACLs and capabilities. A flag in each record kept them in use indefinitely.

| Option | Result |
|---|---|
| Ignore them | Containers that run on them lose their files at the upgrade, and a snapshot whose image has left the registry cannot be mounted |
| Clear the flag when the chain is closed | A mounted image is never closed, and the flag stays in seven files |
| Use them only if the kernel has that very tree mounted, or if loading fails | Chosen: one file, and no pull can reach them |

A tree that the previous release mounted from them keeps its files until it is unmounted, also for new containers.
A tree's record alone does not show that it is mounted, since it survives a reboot: the keeper must exist too.
