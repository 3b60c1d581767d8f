# A lazy read kept its denial after a successful pull

**Found by** the model-run test of clients.

**How it showed.** After 32 s of denials, `pull` verified the image. The container still got `EIO` for 95 reads in 19 s.

**Cause.** Only a provisional pull of the same chain, or changed credentials, ended a fill's retry delay of up to 30 s.

**Fix.** Every pull makes the tenant's fills of that repository retry. A denied read also makes its fill retry if the set of the tenant's verified layers has changed,
which covers a pull on another node. The script now has no failed read.

**Cost.** One batch of lookups for each attempt of a fill, and for each missed page while it is denied.

**Tests:** `RestoredAccessTest.ReadSucceedsAfterAPull*`.
