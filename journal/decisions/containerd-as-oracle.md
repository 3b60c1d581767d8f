# containerd as the oracle for images

## The problem

Images that containerd runs were refused, and two gave other files than with containerd: a
`SCHILY.acl.access` record widened mode 0640 to 0660, and a `LIBARCHIVE.xattr.security.capability`
record granted a capability. The reports were samples, so we read containerd's unpacker, platform matcher
and authoriser, and Go's `archive/tar`, and wrote cases from each rule.

## Tar

Of the 39 archives in `test_containerd_archives.py`, all of which containerd accepts, version 0.1.0 refused
15 and gave other files for 9. Four refusals and the ACL differences had been reported. The others
included a wrong owner (a PAX header before a global one), a wrong path (star's shorter prefix, and the
prefix that old Go wrote into GNU headers) and a wrong device number (`SCHILY.devmajor`).

| Option | Verdict |
|---|---|
| Keep libarchive, and correct its results | Not built. It does not say which record an attribute or a mode came from |
| Rewrite the stream before libarchive sees it | Not built. The filter would be a whole tar parser |
| A reader with Go's rules | Chosen: about 450 lines. It deleted the stream's rewind history, the restart of the parser after hard links, and a dependency |

The reader also accepts GNU sparse and contiguous files, which containerd refuses and 0.1.0 accepted.

We had assumed that containerd ignores a global header. It ignores the records, but first creates the
parents of the header's name and deletes whatever the layer has at that name. GNU tar names such headers
`/tmp/GlobalHead.N`, so they create `/tmp`. The table now has an entry type that creates no file.

ACLs are the kernel's doing. containerd calls `lsetxattr` and then `chmod`, so the mode overwrites the
owner, mask and other entries. The same `chmod` follows an inherited default ACL, so the creation mode
never matters, and one function serves both cases.

## JSON

0.1.0 refused a configuration with a repeated member, because containerd might read other diffIDs than
were verified. Decoding as Go does is as safe and accepts the image. Go keeps an array's old element where
a repeated array has `null`; we read an empty string there, which is no digest, so that case is refused.

## Index entries

Our first plan was to copy containerd's choice. It has no single one: 1.6 selects a first entry that has
`os.features`, and the matcher of 2.4 skips it. CRI in 2.1.9 fails on an index whose best entry is
`linux/386`, with any snapshotter, while 1.6 and 1.7 run it. So the proxy no longer requires agreement. If
containerd reports another image, the proxy finds that manifest and verifies it for the tenant.

## Authorisation

containerd asks a token server by POST and falls back to GET. That order would add a round trip to the
starts of every user whose server has only GET. We try GET first, and POST if it fails. That alone misses a
server that answers GET with an anonymous token, so a refused token reverses the order.

containerd answers a redirect's target with the pull's credentials unless the request names their host. We
deliberately differ: the target gets only the credentials stored under its own name, and the proxy always
names the host.

## Still refused

- Layer `urls`: an image could make every node send requests to any address.
- SHA-512 digests: every table, record and pool key holds 32 bytes.
- Schema 1, which containerd 2.1 has dropped, and a layer of negative size, which range requests need.
