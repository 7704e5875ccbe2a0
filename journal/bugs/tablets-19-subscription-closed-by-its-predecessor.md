# TABLETS-19: a subscription was closed by the background sync that it replaced

Status: fixed.

The tester of tablets found it: `subscribe` while a background sync was just connecting, and now and then the new subscription was closed for good.

The old sync had already decided to connect, and its new connection then replaced whatever was there. Each subscription, background sync and closing now takes a
turn, and a connection is kept only if its turn is still the current one, under one lock.

`SubscriptionTest.aBackgroundSyncThatIsJustConnectingDoesNotCloseItsSuccessor` holds the device so that the race always happens.
