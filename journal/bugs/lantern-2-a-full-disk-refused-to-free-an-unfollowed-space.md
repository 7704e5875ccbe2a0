# On a full disk, "unfollow, sync and free" was refused

Status: fixed.

Found by the outside tester of [album-6](album-6-a-couriers-receipts-freed-a-space.md)'s fix. The sync saved the unfollowed space's work, and then failed in another space's download. Its receipts counted for freeing only once it completed.

On a full disk they now count as soon as the upload ends, at no cost.

Test: `StuckPhotoStoriesTest.anUnfollowedSpaceIsFreedOnTheReceiptsOfASyncThatAFullDiskStopped`.
