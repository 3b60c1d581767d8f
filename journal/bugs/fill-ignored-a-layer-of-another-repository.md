# A fill of a deleted repository ignored the tenant's verified copy of its layer

**Found by** a model-run review of the code, and then reproduced.

**How it showed.** The repository was deleted during a fill. Reads failed although the tenant had pulled the same layer from another repository on that node.

**Cause.** The fill accepted only proofs of its own repository, and another source needs access to both.

**Fix.** After a failed attempt, the fill takes each blob that a record of its tenant on this node has verified, and compares the index with that table. The layer names its table
explicitly, as a rebuilt one does. Otherwise the deleted repository would get an origin page, and whoever pushes a manifest there would get the layer.

**Test:** `RestoredAccessTest.FillOfADeletedRepositoryUsesOnlyTheTenantsOtherRepository`.
