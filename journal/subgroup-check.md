# Testing a key's order with a pairing

**Problem.** A valid signature needs a key of full order. BouncyCastle tests that by multiplying the point by the group's order, which takes 58 µs,
more than a native check of the signature. In `busy-small.json` a device meets hundreds of authors for the first time, and these tests took **59 of its 462 ms**.
Earlier profiles had shown 8, since they used fleets of a sixth of the size, in which a device soon knows every author.

## Options

| Option | Verdict |
| --- | --- |
| Drop the test, or leave it to whoever grants the key | Refused. Nodes and older devices would reject what a newer device had stored and built on. |
| Test a random sum of many keys | Refused. One sum misses a point of order 2 half the time, so it takes about a hundred sums. |
| Native X25519 with the scalar 5L - 1, which clears the torsion and negates the rest | Argued only. It is a whole ladder, and needs a native library. |
| **Undo one 2-isogeny, and take a Tate pairing of order 4** | 18.6 µs, in Java, so Android gains too. |

Tests of this kind are known from the work of Koshelev and of Pornin. The formulas here were derived anew, and tried in a throw-away script first.

## Why the verdict is the same

The group E is cyclic, of order 8L. So the keys of full order are the canonical encodings of the points of 8E but zero.

1. The Montgomery form has u = (1 + y) / (1 - y), and v² = u (u² + Au + 1). A point is in 2E just if u is a square. Then y belongs to a point just if the other factor is a square too.
   Call the roots r and w. Zero has y = 1, for which the first root does not exist.
2. E' is Y² = X (X - A - 2)(X - A + 2), and its group is Z2 × Z4 × ZL. A 2-isogeny with the kernel {0, (0, 0)} maps it onto 2E. Our point is the image of X = A + 2u + 2w, Y = 2Xr.
3. So the point is in 8E just if (X, Y) lies in the subgroup of index 4 that has the kernel and the points of odd order. Since 4 divides p - 1, the pairings with points Q of order 4 are the characters of order 4,
   and one of them, with its inverse, is 1 on the kernel.
4. That Q has 2Q = (A + 2, 0), and its tangent has a slope of s - 2, where s is one root of A + 2. Miller's function is the tangent squared over X - A - 2. The pairing is 1 just if that is a fourth power.
   The function vanishes only at points of small order, which are rightly refused. The signs of r and w do not matter: one negates the point, and the other adds the kernel.

That is two square roots and one more exponentiation. A character takes one value on a whole coset, so an error in a constant cannot hide in rare keys.
`SubgroupCheckTest` compares the two verdicts on 8,000 random encodings, on all points of small order and on all encodings that are not canonical. One run compared a million more, of which 62,737 were valid.

## Figures

The best of 25 rounds over 500 keys, on one core of a busy AMD EPYC VM with JDK 17.

| | µs |
| --- | --: |
| BouncyCastle's full validation | 58.4 |
| **This test** | **18.6** |
| Decoding the point for BouncyCastle, now done only if that has to check a signature | 5.9 |
| A signature check: BouncyCastle; BoringSSL; AWS-LC | 61.2; 45.4; 28.0 |

The price is 60 lines of our own field arithmetic, on BouncyCastle's field, in a rule on which all parties must agree. It sees no secret.
