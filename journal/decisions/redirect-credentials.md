# Blobs that a redirect's target protects

## Problem

A node answers the challenge of a redirect's target with the tenant's credentials for that host. It then
recorded the blob as fetched from the repository that had redirected, and anyone who could read that
repository's manifest got the pool's copy.

A public repository could thus name a private layer by its digest and redirect to the private registry.
Once the layer's owner had pulled the public image with its usual `config.json`, every tenant could read
the layer. The cache of configurations had the same fault. `RedirectTest` showed both.

## Options

- **Never answer a target's challenge.** Refuses images that containerd accepts.
- **Record the origin under the target.** A target's URL need not name a repository, and a resumed transfer
  can have several targets.
- **Share nothing that was pulled with credentials for any second host.** Most `config.json` files have
  several, so most layers would be downloaded once for each tenant.
- **Share nothing once a target has accepted the tenant's credentials.** Chosen. The layer gets a grant for
  that tenant instead of an origin, and documents are not cached. It costs one download for each such
  tenant; the pages are still stored once.
