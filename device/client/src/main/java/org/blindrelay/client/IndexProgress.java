package org.blindrelay.client;

/**
 * How far a space's indexing has got. Lists, queries and the feed of that space wait for its end.
 *
 * @param space the space's name
 * @param percent an estimate, from 0 to 100. It can fall if more work arrives.
 */
public record IndexProgress(String space, int percent) {}
