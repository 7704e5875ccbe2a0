package org.blindrelay.replica;

/**
 * The state of one replica, for monitoring.
 *
 * @param lagMillis how long ago it last had all that the peer that it lags most had
 * @param damaged how many items and parts wait for repair
 * @param scrubProgress how much of the current pass is done, from 0 to 1
 * @param millisSinceScrub the running time since a pass last ended
 */
public record Health(
    boolean voting, long lagMillis, int damaged, double scrubProgress, long millisSinceScrub) {}
