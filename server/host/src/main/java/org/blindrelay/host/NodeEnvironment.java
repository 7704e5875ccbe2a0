package org.blindrelay.host;

import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;

/**
 * What a node runs on. Partitions are dealt to the shards' loops; {@code disk} fsyncs, and may put
 * its tasks off so that they share one. {@code diskAtOnce} is the same loop without that wait. The
 * calendar time, {@code unixSeconds}, is for people to read, and decides nothing.
 */
public record NodeEnvironment(
    Loop gateway,
    List<Loop> shards,
    Loop disk,
    Loop diskAtOnce,
    Dialer dialer,
    Random random,
    LongSupplier unixSeconds,
    NodeEvents events) {}
