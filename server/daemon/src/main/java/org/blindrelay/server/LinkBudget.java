package org.blindrelay.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.blindrelay.transport.Acceptor;
import org.blindrelay.wire.Frame;

/**
 * Shares out the process's file descriptors, so that links never take those that the store needs.
 * As links add up, standby links are refused first, then devices, then everyone who dials this
 * node, and last the node's own dials. A node that is full of devices thus still has its peers and
 * its operator.
 */
final class LinkBudget implements Acceptor.Limits {
  /** Devices are refused beyond so many links, however many descriptors there are. */
  static final int MAX_LINKS = 16_384;

  /** The socket, and both ends of a pipe that Conscrypt opens for each TLS engine. */
  private static final int DESCRIPTORS_PER_LINK = 3;

  /** The store keeps up to 1,280 files open. Under a very low limit, half of it is reserved. */
  private static final int RESERVED_DESCRIPTORS = 2048;

  private static final int WARN_EVERY_MILLIS = 60_000;

  private final LongSupplier descriptorLimit;
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicLong refused = new AtomicLong();
  private volatile long nextWarning = Alarms.nowMillis();

  /** The limit is read for each link, since {@code prlimit} can change it. */
  LinkBudget(LongSupplier descriptorLimit) {
    this.descriptorLimit = descriptorLimit;
  }

  static LinkBudget ofThisProcess() {
    return new LinkBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix::getMaxFileDescriptorCount
            : () -> Integer.MAX_VALUE);
  }

  /** Beyond so many open links, devices are refused. A quarter as many again fit the limit. */
  int maxLinks() {
    long limit = descriptorLimit.getAsLong();
    long links = (limit - Math.min(RESERVED_DESCRIPTORS, limit / 2)) / DESCRIPTORS_PER_LINK;
    return (int) Math.min(MAX_LINKS, links / 5 * 4);
  }

  @Override
  public int maxConnections() {
    return maxLinks() * 9 / 8;
  }

  @Override
  public boolean admits(Frame first, BooleanSupplier makeRoom) {
    if (!first.getHello().hasDeviceCredential()) {
      return true;
    } else if (first.getHello().getStandby()) {
      return isWithin(open.get(), maxLinks() * 7 / 8);
    }
    int links = open.get();
    return (links > maxLinks() && makeRoom.getAsBoolean()) || isWithin(links, maxLinks());
  }

  /** Returns whether there is room for an incoming link, which must then be {@link #release}d. */
  boolean takeIncoming() {
    return take(maxConnections());
  }

  /** The same, for a link that this node dials. */
  boolean takeOutgoing() {
    return take(maxLinks() * 5 / 4);
  }

  /** A link's descriptors have been closed. */
  void release() {
    open.decrementAndGet();
  }

  long refused() {
    return refused.get();
  }

  void describe(Exposition out) {
    out.gauge("blindrelay_links_open", "Links that are open or opening.", open.get());
    out.gauge("blindrelay_links_max", "Beyond so many, devices are refused.", maxLinks());
    out.counter("blindrelay_links_refused_total", "Links that had no room.", refused.get());
  }

  private boolean take(int most) {
    return isWithin(open.getAndUpdate(links -> links < most ? links + 1 : links) + 1, most);
  }

  /** Counts a refusal if not. */
  private boolean isWithin(int links, int most) {
    if (links > most) {
      refused.incrementAndGet();
      warn();
    }
    return links <= most;
  }

  private void warn() {
    long now = Alarms.nowMillis();
    if (now >= nextWarning) {
      nextWarning = now + WARN_EVERY_MILLIS;
      String remedy =
          maxLinks() < MAX_LINKS
              ? "raise its limit of " + descriptorLimit.getAsLong() + " open files"
              : "add nodes";
      Log.warn("the node has room for " + maxLinks() + " links, and refuses more; " + remedy);
    }
  }
}
