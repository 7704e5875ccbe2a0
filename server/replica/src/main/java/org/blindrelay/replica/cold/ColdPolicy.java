package org.blindrelay.replica.cold;

import java.util.function.LongSupplier;

/**
 * When and how fast one node moves and scrubs. A pace counts an attachment's bytes once, however
 * many requests they take.
 *
 * @param afterMillis how long an attachment stays on the node's disk
 * @param scrubPeriodMillis from the start of one pass to the start of the next
 * @param clock milliseconds that go on counting while the node is down. A jump costs only time.
 */
public record ColdPolicy(
    long afterMillis,
    long moveBytesPerSecond,
    long scrubBytesPerSecond,
    long scrubPeriodMillis,
    LongSupplier clock) {}
