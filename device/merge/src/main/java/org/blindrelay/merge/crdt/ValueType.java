package org.blindrelay.merge.crdt;

/** What a write can put in a slot. The order is part of the format. */
public enum ValueType {
  NULL,
  FALSE,
  TRUE,
  NUMBER,
  STRING,
  BYTES,
  MAP,
  LIST,
  TEXT
}
