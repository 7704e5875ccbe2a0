package org.blindrelay.discovery;

import java.net.InetAddress;
import java.nio.ByteBuffer;

/** An IPv4 network. An announcement may not send a device to an address outside its own. */
record Subnet(InetAddress own, int prefixBits) {
  boolean contains(InetAddress other) {
    return Integer.numberOfLeadingZeros(bits(own) ^ bits(other)) >= prefixBits;
  }

  private static int bits(InetAddress address) {
    return ByteBuffer.wrap(address.getAddress()).getInt();
  }
}
