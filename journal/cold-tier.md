# A cold tier for attachments

## The problem

A study projected 91 TB of photos on each node after a year, a rebuild of 22 to 38 days, and a daily backup that reads it all (not my figures).
Old photos are seldom read, and never change.

## Choices

I built only the options in bold. The others were judged on paper.

| Question | Options | Why |
| --- | --- | --- |
| What is one object? | A part; a sealed segment; **up to 64 parts of one attachment** | Parts would make 5.5 billion objects a year, and 47 requests a photo. Segments differ between replicas, mix spaces, and cannot be erased in part. A pack is named by its parts' ids, so it needs no index, no lock and no leader. |
| Who checks a copy? | One replica, whose peers believe it; **each replica for itself** | Believing needs a message and a record of who has told whom, and spreads one node's wrong settings to all three copies. The price is six reads of each byte, against two. Where reads cost money, that is the first thing to change. |
| How old is an attachment? | A time in each row; **marks of where each log stood** | Marks cost nothing in a storm. They are rounded to the same day in all spaces, so a segment's bodies die together. Otherwise it would be rewritten at each twentieth. |
| How does a device wait for a bucket? | The node holds the request; **it says "pending" after 25 ms** | A held request keeps its place in the gateway's line and makes the node seem slow, so a hung bucket would have stopped text. |
| How does a rebuild learn what is cold? | Listing the buckets; **a peer answers a `Get` with the pack's id** | It is the pull that catch-up, moves and handovers all use, and it works with both buckets down. A node with other buckets, or none, gets the bytes, which is also the way out of a cold tier. |
| Who deletes a pack? | Whoever drops a part; **only an erasure** | The scrub drops parts that one replica no longer needs, while its peers use the same object. |
| The client | MinIO's; our own over a signer; **the AWS SDK on the JDK's HTTP client** | The server's jar grew from 62.9 to 72.0 MB. A node without a cold tier loads none of its classes. |

## Results

[The manual](../docs/operations/sizing.md) has the figures. With 90% cold, a rebuild copies 0.10 of the bytes and a second backup 0.11, against a goal of 0.2.

A cold part costs a rebuild 99 bytes, but still half the CPU of a hot one, since it is asked for and indexed by itself, eight to a request. Sending a whole pack's ids at once is not tried.
Each part keeps about 370 bytes on the disk. Both figures are from before a pack's key named its header, which adds 32 bytes.

## What went wrong

- **All three replicas wrote every pack.** Their days are rounded alike, so they came to it in the same instant, and each found it missing. Each now waits one step longer than the one before it. `ColdStoriesTest` counts the bytes written. The benchmark has steps of 200 ms, and so still shows the cost of three writers.
- **A pack of one part outlived an erasure.** A replica that had one part hot again made a pack of just that, which no peer could name, and then left the partition. Only whole packs are written now.
- **One replica deleted a pack for an erasure that only it had.** A deletion now waits for a quorum: [cold-2](bugs/cold-2-one-replica-deletes-a-shared-pack.md).
- **I expected two lying buckets to be like two dead ones.** They are not: the parts count as damaged, and a tablet that has them uploads them again. That is right, since the node cannot tell it from a loss. The story now expects it.
- **Moving was first written without an fsync,** which is safe. But the simulation judges only durable state, so on an idle node it never saw a part leave. It is now an ordinary write.
- **Room came back only after an hour with no deletion,** which a long move may never give. There is now a limit of a day.
- **The guide's wait for a photo to leave was only likely to be enough.** It watched the segments shrink after an upload, but an ack needs just two replicas. The third could still be fetching the bytes, and `du` skips a file that is rewritten under it. The guide now sees the photo on all three nodes before it turns the tier on, and then waits for less than the smallest pack, with a count that fails if a file goes.
- **SeaweedFS takes 29 s to stop,** and answers 500 meanwhile. A test that restarted it sooner failed in one run of two, probably on its ports. The guide now kills it.

## What is open

- A write that times out may still land after an erasure has deleted its pack. Only the next rebuilt or moved replica lists that header again.
- A hostile writer can name an erased attachment's parts in another document. A replica that has seen this keeps them, while one that has not deletes their pack. Only that ciphertext is lost.
- A cluster that is restored to before an erasure counts the deleted packs as damage, until a device tells it of the erasure.
- Seeds 400,001,000 to 400,001,399 had two failures at 7869bc31.
  - In 400,001,322 an erased photo's pack stayed in a bucket, after the whole cluster had gone back to a backup. That is [cold-1](bugs/cold-1-an-erased-photo-stays-in-a-bucket.md), fixed together with [cold-3](bugs/cold-3-a-lost-nodes-pack-outlives-an-erasure.md).
  - 400,001,284 was no fault of the cold tier, and is fixed: [photos-3](bugs/photos-3-a-photo-stays-unsaved-after-a-removal.md).
- It has run against SeaweedFS 4.18 only, over HTTP and once over HTTPS, and never against a provider or over a real distance.
