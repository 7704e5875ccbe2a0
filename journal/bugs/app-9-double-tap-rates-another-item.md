# app-9: a double tap on a disputed rating also rated another item

Status: fixed.

**Found by** the testers of the browser app.

**Cause.** The first tap settled the conflict, its card went, and another row slid under the finger. Second taps were
ignored after buttons and check boxes, but not after ratings.

**Fix.** Ratings and severities are guarded too.

**Test.** `SlipsTest.aDoubleTapOnADisputedRatingRatesNothingElse`.
