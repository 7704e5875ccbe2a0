package org.blindrelay.merge;

/** What a write can put in a slot. The order is part of the format. */
enum ValueType {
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
