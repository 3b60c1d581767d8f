# A pull that ended late restored revoked credentials and an old version

**Found by** the second test of the connectors (the credentials) and the test of images (the version).

**Symptom.** A slow pull began with the old password. After it ended, a running container that had been pulled
with the new password got `EIO` on a refetch. Likewise, a slow pull of a tag's old version deleted the record of
the new version.

**Cause.** The catalog ordered records by the end of their pulls. The latest record gives its credentials to
the tenant's other records of the repository, and makes the tag's other versions obsolete.

**Fix.** A pull takes its sequence number before it asks the registry. A record that arrives after a later one
adopts that one's credentials, and is itself obsolete if the tag has moved. Keeping earlier credentials as further
candidates was the other option, but would leave revoked passwords on the disk.

**Test.** `CatalogTest.PullThatEndsLateReplacesNeitherNewerCredentialsNorANewerVersion`.

**Cost.** One more record is written when two pulls of a moving tag overlap.
