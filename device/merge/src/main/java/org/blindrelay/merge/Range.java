package org.blindrelay.merge;

/** The indexes from one up to, but without, another. */
record Range(int from, int to) {}
