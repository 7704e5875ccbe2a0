# `search` missed a document whose words lay in two indexes

Status: fixed.

Found by the tester of the office's commands. With "Rust" in a title and "bow" in the notes, each indexed by
itself, `search rust bow` found nothing.

The command asked for all the words in any one index. It now asks for each word in any index. Words are split at
blanks, so the halves of `rust-bow` must still lie in one index.

Test: `DocCommandTest.aSearchFindsWordsThatLieInTwoIndexes`.
