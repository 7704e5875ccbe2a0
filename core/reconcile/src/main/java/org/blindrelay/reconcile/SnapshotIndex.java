package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Finds a document's published snapshots in a store, and what they leave out. It needs no keys.
 *
 * <p>A snapshot names a frontier of bundles. It covers those, and every bundle of its document that
 * a covered one names in turn.
 */
public final class SnapshotIndex {
  /** How many of a document's snapshots, counting from the newest, are offered and audited. */
  public static final int CONSIDERED = 3;

  static final int MAX_LISTED_IDS = 8192;
  private static final int MAX_LISTED_DOCUMENTS = 256;

  /** Snapshots have topics of their own, so that they can be listed without the documents. */
  private static final byte[] TOPIC_PREFIX = {0, 0, 0, 0, 0, 1};

  private SnapshotIndex() {}

  /** The topic of a document's snapshots. */
  public static Topic topicOf(Topic document) {
    int kept = Topic.BYTES - TOPIC_PREFIX.length;
    return Topic.fromBytes(
        new Encoder().raw(TOPIC_PREFIX).raw(document.toBytes(), 0, kept).toBytes());
  }

  public static boolean isSnapshotTopic(Topic topic) {
    return Arrays.equals(Arrays.copyOf(topic.toBytes(), TOPIC_PREFIX.length), TOPIC_PREFIX);
  }

  /** Answers a device that wants to open documents without the rest of their space. */
  static Listing.Builder locate(SpaceStore store, Locate request) {
    List<Long> positions =
        request.getSnapshots() ? snapshots(store, request) : tail(store, request);
    Listing.Builder listing = Listing.newBuilder();
    List<Hash> ids = new ArrayList<>();
    for (long position : positions.subList(0, Math.min(positions.size(), MAX_LISTED_IDS))) {
      LogEntry entry = store.entry(position);
      ids.add(entry.id());
      listing.addWeights(entry.bytes()).setEnd(Place.newBuilder().setPosition(position));
    }
    return listing.setIds(Wire.bytes(ids)).setMore(positions.size() > ids.size());
  }

  private static List<Long> snapshots(SpaceStore store, Locate request) {
    if (!request.getTopic().isEmpty()) {
      return newest(store, topicOf(Topic.fromBytes(request.getTopic().toByteArray())), CONSIDERED);
    }
    List<Long> positions = new ArrayList<>();
    for (Topic topic : store.topics(TOPIC_PREFIX, MAX_LISTED_DOCUMENTS)) {
      positions.addAll(newest(store, topic, 1));
    }
    return positions;
  }

  private static List<Long> tail(SpaceStore store, Locate request) {
    Topic document = Topic.fromBytes(request.getTopic().toByteArray());
    List<Long> positions =
        uncovered(store, document, Wire.hashes(request.getFrontier()), request.getCovered());
    if (positions == null) {
      throw new Refused(Refusal.Reason.NOT_READY, "the replica lacks part of the history");
    }
    positions.removeIf(position -> position <= request.getAfter());
    return positions;
  }

  /** The positions of the latest arrivals under a snapshot topic, newest first. */
  public static List<Long> newest(SpaceStore store, Topic snapshotTopic, int limit) {
    List<Long> positions = store.positions(snapshotTopic, 0, Integer.MAX_VALUE);
    Collections.reverse(positions);
    return positions.subList(0, Math.min(limit, positions.size()));
  }

  /**
   * The positions, in order, of a document's bundles that a frontier does not cover. Null if this
   * store lacks or cannot read a bundle that it needs to tell.
   *
   * <p>Everything covered arrived no later than the frontier. The count tells how many earlier
   * arrivals are not covered, so headers are read only back to the first of those.
   *
   * @param covered how many bundles the frontier covers
   */
  public static @Nullable List<Long> uncovered(
      SpaceStore store, Topic document, Collection<Hash> frontier, long covered) {
    long last = 0;
    for (Hash bundle : frontier) {
      long position = store.position(bundle);
      if (position == 0) {
        return null;
      }
      last = Math.max(last, position);
    }
    List<Long> positions = store.positions(document, 0, Integer.MAX_VALUE);
    List<Long> uncovered = new ArrayList<>();
    Set<Hash> named = new HashSet<>(frontier);
    for (int i = positions.size() - 1; i >= 0; i--) {
      long position = positions.get(i);
      if (position <= last && uncovered.size() + covered >= positions.size()) {
        break;
      }
      if (position > last || !named.remove(store.entry(position).id())) {
        uncovered.add(position);
        continue;
      }
      if (!(store.item(position) instanceof Bundle bundle)) {
        return null;
      }
      named.addAll(bundle.header().earlierBundles());
    }
    Collections.reverse(uncovered);
    return uncovered;
  }
}
