package org.blindrelay.sync;

/**
 * Remembers a node that sent this device on to another gateway. If the next two nodes are no use
 * either, the device goes back and insists, so a node that is only catching up is never out of
 * reach for a device that has no other.
 */
final class Referrals {
  private static final int OTHERS_TRIED = 2;

  private int node = -1;
  private int othersLeft;

  void sentOnBy(int referrer) {
    if (node < 0) {
      node = referrer;
      othersLeft = OTHERS_TRIED;
    }
  }

  void forget() {
    node = -1;
  }

  /** Call it before each dial. Returns the node to insist on now, or -1 to try the next in turn. */
  int nextInsistence() {
    if (node < 0 || othersLeft-- > 0) {
      return -1;
    }
    int due = node;
    node = -1;
    return due;
  }
}
