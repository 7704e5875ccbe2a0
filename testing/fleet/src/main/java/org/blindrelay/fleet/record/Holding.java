package org.blindrelay.fleet.record;

import java.util.Map;

/**
 * The bundles of one space in a store, at one moment.
 *
 * <p>An honest store holds a prefix of each author's bundles, so counts say which. The digest shows
 * whether they really are those.
 *
 * @param bundles the count for each author. In a series, only those that changed since the last.
 * @param digest the sum of all the bundles' fingerprints
 * @param edits how many edits the store's own device had made in the space
 */
public record Holding(Map<Integer, Integer> bundles, long digest, int edits) {}
