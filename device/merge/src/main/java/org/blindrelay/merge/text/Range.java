package org.blindrelay.merge.text;

/** The indexes from one up to, but without, another. */
public record Range(int from, int to) {}
