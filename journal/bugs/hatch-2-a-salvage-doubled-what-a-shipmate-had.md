# A salvage doubled what a shipmate had

Status: fixed.

Found by an outside tester of salvage. A tablet added 5 to a count and handed that to a shipmate. An earlier bundle rotted, and after a salvage and a sync the count had risen by 10.

An edit that is made again has a new id, so it counts beside the original when that comes back. A device cannot know where a sealed bundle has gone. So a sealed edit that adds to a count, list or text is now only spelled out.

Cost: if nobody had the bundle, such edits must be entered by hand.

Test: `SalvageTest.nothingDoublesWhenAShipmateHadTheEditsBehindARottenBundle`.
