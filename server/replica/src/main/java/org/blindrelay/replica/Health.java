package org.blindrelay.replica;

/**
 * The state of one replica, for monitoring.
 *
 * @param awaitsSilentPeer whether it cannot vote until a silent peer is back, or the operator
 *     vouches for its disk
 * @param lagMillis how long ago it last had all that the peer that it lags most had
 * @param damaged how many items and parts wait for repair
 * @param scrubProgress how much of the current pass is done, from 0 to 1
 * @param millisSinceScrub the running time since a pass last ended
 * @param lacksBuckets whether it has cold parts, on a node that has no cold tier
 */
public record Health(
    boolean voting,
    boolean awaitsSilentPeer,
    long lagMillis,
    int damaged,
    double scrubProgress,
    long millisSinceScrub,
    long millisSinceColdScrub,
    boolean lacksBuckets) {}
