# A copy of a copy was miscompiled

Status: avoided. No released code is known to have met it.

**Seen** while fixing purge-14. Once hot, `Topic.fromBytes(Arrays.copyOfRange(row, i, j)).equals(known)` became false for equal bytes, on OpenJDK 17.0.15. It does not happen with `-XX:-EliminateAllocations`,
with the quick compiler alone, or on Temurin 25. So we infer that escape analysis reads the hash code's four bytes from the first array, without the offset.

| Two million calls, with `-Xbatch` | Wrong |
| --- | --: |
| `fromBytes` of a copied range or of `Decoder.raw`, compared at once | 1,989,504 |
| The same, stored in a field first | 0 |
| `fromBytes` of a protobuf `ByteString`, as the wire's ids are read | 0 |
| `Decoder.hash` | 0 |
| The first, with the hash code read through a `ByteBuffer` | 1,989,504 |
| **The first, with the second copy made by a loop** | 0 |

I first blamed `clone`, but `Arrays.copyOf` fails alike. We found no call of the failing shape in the product. The loop closes the trap for later ones, and its cost was not timed.
`CompiledIdsTest` failed before it. That test can miss the fault, since it depends on when the compiler runs, but cannot fail without one.
