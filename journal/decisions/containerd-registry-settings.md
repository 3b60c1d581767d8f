# containerd's settings for registries

**Problem.** After the documented setup, the node pulls for containerd, but knew none of its settings. Credentials in
`config.toml` stopped working without a message, and so did `hosts.toml`, mirror paths and `HTTP_PROXY`, which libcurl
reads only in lower case.

**Options.**

| Option | Result |
|---|---|
| Convert the settings once, in `containerd-config --merge` | Rejected. Operators and peer-to-peer caches edit `hosts.toml` while containerd runs, so a copy goes stale silently. The command would also have to rewrite the node's settings and copy passwords |
| Refuse every such setting | Rejected for `hosts.toml`: it is containerd's only current mechanism, and most clusters have one |
| Read `hosts.toml` at each request, and refuse the rest by name | Chosen. The inline settings are deprecated in containerd, and the node has equivalents |

The default of `registry.certificates_directory` became containerd's. With the former default, every configuration that
`containerd config default` prints would have needed a node setting. The cost: a node now uses containerd's mirrors without
being told, and a mirror decides who may read an image, as it does for containerd.

`skip_verify` stays refused, because certificates are always verified.

**Proxies.** The client selects the proxy itself, by Go's rules, and passes it to libcurl. That deleted a trial transfer
whose only purpose was to learn whether libcurl would use a proxy.

**Authorities.** Go reads every file in `/etc/ssl/certs`, whereas OpenSSL finds only hashed names there. Parsing all of them for
each connection was rejected in `registry-client.md`. A process now starts with the hashed names, repeats a request with all
files after a certificate error, and keeps using all files once that has helped.

**Environment.** containerd's variables come from its own systemd unit, so no file shows them. The merge reads them from
`/proc` if containerd runs with the merged file. If it does not run, nothing is compared.

**Slow first bytes.** A pull-through cache that needs 20 s failed five attempts of 15 s. The wait for headers now doubles
at the last host, to 240 s; containerd 1.7 waits 5 minutes. A registry that accepts connections and never answers therefore
fails a pull after 465 s instead of 75 s. A refetch stops doubling at 60 s: otherwise one dropped request could outlast the
120 s of the reads behind it, although the registry had recovered.
