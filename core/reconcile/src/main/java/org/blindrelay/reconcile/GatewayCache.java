package org.blindrelay.reconcile;

import org.blindrelay.format.Hash;

/** What a replica knows of the parts that one request's gateway keeps. */
public interface GatewayCache {
  GatewayCache NONE = new GatewayCache() {};

  /** The size of a part that the gateway has, or zero. */
  default int bytesOf(Hash part) {
    return 0;
  }

  /** A part is being sent whole. Returns whether the gateway is to keep it. */
  default boolean sending(Hash part, int bytes) {
    return false;
  }
}
