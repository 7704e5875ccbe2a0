# A whole space in split files never counted as whole

Status: fixed.

Found by an outside tester of sync files. A new member that had read the whole set was still told that the space "has not been downloaded in full".

A reader could not know that it had missed no file, so the writer marked them all as partial. The writer now ends each whole space with its signed heads, and the space is whole once those are here. Earlier releases and couriers pass over that frame.

Cost: writing reads the space's text twice.

Test: `SplitFilesTest.itIsWholeOnceAllOfItsTextIsRead`.
