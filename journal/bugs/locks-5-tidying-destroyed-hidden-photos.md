# locks-5: tidying destroyed unsent photos that a rotten key hid

Status: fixed.

**Found by** the tester of the device's newest fixes, who also gave the cause. One bit flipped in the key of a saved chunk. Freeing another space, or changing the passphrase, then destroyed an unsent photo, and reported success.

**Cause.** A body that a search did not find counted as unused, and its file was destroyed. A change of passphrase also dropped the old key while a row with a rotten key was still under it.

**Fix.** A search that misses a row leaves no sign. So whatever destroys data on a search's word first checks every key of all three tables (`KeyOrder.require`), and otherwise names `device salvage`:
the sweep of a freed or erased space, the tidying of the files, and the move to a new key. The index is among them, since one mirror's key can hide both the places of the bodies and their mirrors.

The tester's script took any refusal for a failure of the rig. It now accepts one that names the salvage, and demands the whole photo as before.

**Cost.** Freeing and erasing read every key up to twice, and a change of passphrase three times. A device with a rotten key frees and erases nothing until it is salvaged, even if a removal asks for it.

**Tests.** `MisledSearchTest`. Without the fix its change of passphrase never ended, and its other cases failed. `inTheKeyOfAMirror` lost the photo.
