# K20: frozen gateways were taken for a slow link

Status: fixed.

It was in the project's record, once in about 32,000 syncs, with a guess at the cause. The tester of open bugs confirmed the guess with a script: gateways that freeze for 4 s at
each request. Two such rounds in a row look just like a link whose round trip is too long, and the sync ended "current as of".

**Fix.** Before it gives up, a sync that has had a quick handshake (500 ms) opens a new link and times that, at most four times. A link that is really slow has a slow
handshake too, so it gets one more try at most.

**Wrong guess.** I first looked only at the present link's handshake, and the test still failed. I take it that a rival link, dialled during a freeze, opens slowly too.

Cost: a link that turns slow in mid-sync ends two rounds later. Gateways that go on freezing for about 40 s still give "current as of", which is true.

Test: `BusyGatewayStoriesTest.gatewaysThatFreezeAtEachRequestAreNotTakenForASlowLink`, which I saw fail first.
