package org.blindrelay.host;

import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;

/**
 * What a node runs on. Partitions are dealt to the shards' loops; {@code disk} fsyncs. The calendar
 * time, {@code unixSeconds}, goes into receipts, and decides no validity, order or access.
 */
public record NodeEnvironment(
    Loop gateway,
    List<Loop> shards,
    Loop disk,
    Dialer dialer,
    Random random,
    LongSupplier unixSeconds,
    NodeEvents events) {}
