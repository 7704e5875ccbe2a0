# bobstay-2: saved work was held, since the member who brought it back had unfollowed the space

**Status: fixed.** By its code, 0.5.0 has it too.

After a restore, a member uploads a revoked shipmate's saved work again, and publishes its receipts so that the work is not taken for a thief's. A sync did the second only for spaces that it had read in full.
The proof needs only the access records and the bundles that the device has, so it is now made for unfollowed spaces too.

If the member frees the space before an admin has removed the revoked device, the work stays held until it is admitted.
