# Starts during a registry outage

**Problem.** Every pull asks the registry, so status 503 stopped the start of an image that was wholly in the pool. A grace period
must hold on every node, and a denial must end it for the whole rack although pages can be evicted.

| Option | Verdict |
|---|---|
| Grants on each node's disk | A node that is new to the image has none |
| A page for each denial | Its eviction brings the grants back |
| Values, which are never evicted | They need a tenant's quota, fail in a full pool, and appear in exports |
| A denial erases the grants | A tag does not tell which digests to erase, and a success that was sent earlier can be written later |
| Grants carry the random number of a generation page, which a denial erases | Chosen. The number is read before the request is sent. Every loss fails closed |

- Some registries answer 404 for a repository that the tenant may not read, so 404 is a denial for a name that has a grant. For other
  names it is not, or one pod with a misspelt tag would end its namespace's grace at each retry.
- With a valid grant, each endpoint gets one attempt. Five attempts at a registry that stalls take 15 + 30 + 60 + 120 + 240 s. Remembering
  an outage for some seconds would be faster still, but would miss a denial after the recovery.
- A grant is rewritten once it is 1/360 of the period old, so a repeated start costs one batch of two lookups and no write.
- Tags are off by default, because a tag may have moved: the start would run an image that its owner has replaced.

**containerd** resolves the reference again in its own pull. A local registry in the node would change the image's name. The proxy
instead stores the documents, requests the snapshots and creates the image records through containerd's API.

**An outage that begins during a kubelet's pull** failed that pull: the node had resolved the image, and containerd's own request got
the 503. The proxy now repeats the whole pull once after any failure of containerd's part. That equals the kubelet's next attempt, so
it needs no access rule of its own, and it also covers an outage that has already ended. The cost is a second attempt before a permanent
error of containerd is reported. Parsing containerd's error text for the status was rejected, because that text is no interface.

**A node that rejoins during a pull** failed it too, because the grant was used only if it had been readable before the first attempt. It
is now read again after the last one, unless any attempt got an answer other than an outage.
