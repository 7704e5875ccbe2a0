# access-12: an order to erase destroyed a removal that was never sent

Status: fixed.

The tester of access found it. An administrator removed a stolen tablet at sea, and was then revoked with `--erase`. Her device erased
the space and named nothing, so the stolen tablet stayed a member and nobody knew.

Erasing counted unsaved *changes*, and an access record has none. It now asks `Saved` ([record-5](record-5-one-copy-called-saved.md)) for unsaved items of any kind. With
`--force` the space still goes, but the sync that erases it first names each unsaved removal in its warnings.

The cost: a device that has heard of its own removal only from a shipmate must sync, or use `--force`, before it can erase. A revoked
device cannot sync, so if it holds anything unconfirmed, only a forced order erases that space.

`SavedStoriesTest.anOrderToEraseSparesARemovalThatWasNeverSent` and `aForcedOrderToEraseNamesIt` fail at f9c3d0b0.
