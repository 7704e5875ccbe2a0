# record-4: a fetch stayed on a cut-off gateway, and printed an old value

Status: fixed.

The tester of the cluster under load found it. With one node cut off from the other two, a fetch that dialled it printed the value as
of the cut, with exit 0, or failed to get an attachment. In our run 4 of 16 fetches did.

`Lookups` struck unreachable replicas off its list, and took whatever one answer was left. Now a list needs two answers. If a list or a
body cannot be had and some replica was out of reach, it takes the next gateway, up to three. Without two answers a fetch falls back to
a sync, which then fails as it should. So with two nodes down, failing takes a few dials longer.

The same mistake was on the server: a replica that was catching up, perhaps on an empty disk, gave a list that counted as one of the
two. It now refuses until it votes. It still sends bodies, which verify themselves.

The last two tests of `BehindStoriesTest` show both.
