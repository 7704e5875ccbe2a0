package org.blindrelay.host;

import java.util.List;
import java.util.Random;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;

/** What a node runs on. Partitions are dealt to the shards' loops; {@code disk} fsyncs. */
public record NodeEnvironment(
    Loop gateway, List<Loop> shards, Loop disk, Dialer dialer, Random random, NodeEvents events) {}
