# A removed image's access survived another tenant's pull

The node compared its authorisations with containerd's images every 10 s. If another tenant brought a removed image back in between, the
node never saw the removal, and the first tenant kept its access and its stored secret.

Comparing more often only narrows that window. containerd dates each blob, so a copy that is newer than the end of the tenant's last pull
is another one. Each start and each comparison now checks that. The end of a pull is kept in memory, because storing it would add a write to each start.

The first fix let the start of the process stand in for it after a restart, and had the proxy mark the tenants whose copy its pull had
replaced. That missed a pull that bypassed the proxy, and a crash before the mark. The tenant's lease now stores the creation time of the
copy that it has pulled, which is one write for each copy.
