# operator-18: an order that changes every voter's keys can lose the voters

Status: fixed.

**Found by** CI on another machine. A test rotated the keys of all three voters by one order. After a minute the operator said that the voters had not decided, though they had. The same commit had passed here.

**Cause.** The leader answers an order with "proposed", and says "done" when it is asked again, 100 ms later. A node takes up its new keys as soon as the map has them. If all three did so between two questions, the operator never saw the new map, and refused their certificates until it gave up.
Only `cluster status` looked for a cluster whose nodes had all changed. `cluster rotate` changes one node at a time, so there another voter brings the news.

**Fix.** When no voter answers, the order looks for the cluster in the same way as the status, and then asks again. It still believes only keys that the operator has endorsed.

I did not survey before every question, because each survey waits for silent nodes, and orders are often given because a node is silent.

**Test.** `RestoredKeysAndFoldersTest.anOperatorWhoMissedTheDecisionFindsTheVotersUnderTheirNewKeys` needs no race: a second folder repeats an order that the first has seen decided. Without the fix it failed with the very message from CI.
