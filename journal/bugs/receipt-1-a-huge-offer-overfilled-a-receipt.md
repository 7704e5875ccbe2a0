# receipt-1: a huge offer could push a receipt past 1 MiB

**Found** by arithmetic while [deps-1](deps-1.md) was fixed. No client sends such an offer.

**Cause.** A receipt carried the list of what is missing, and only each half was bounded. With 12,000 missing items and as many parts I saw a receipt of 899,295 bytes. Some 4,700 held items more would pass the frame's limit, which ends the link between two nodes; I did not run that.

**Fix.** The list goes in a frame of its own if both together pass three quarters of a frame, and a receipt names at most 12,000 items. It costs nothing.
`SizeLimitsTest.aLongListOfWhatIsMissingLeavesTheReceiptItsOwnFrame` failed before.
