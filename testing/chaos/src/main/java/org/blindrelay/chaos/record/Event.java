package org.blindrelay.chaos.record;

import java.util.List;

/**
 * One observation. All devices run in one process, so all times are nanoseconds on one clock.
 * Devices and spaces go by name; items and changes by id.
 */
public sealed interface Event {
  long at();

  /** A space was founded, and is placed on these nodes. */
  record Founded(long at, String space, String id, List<Integer> replicas) implements Event {}

  /**
   * A space was found to have other replicas.
   *
   * @param since a time before the move began
   */
  record Moved(long at, long since, String space, List<Integer> replicas) implements Event {}

  /**
   * The administrator granted, demoted or removed a device.
   *
   * @param at just before the call
   * @param by the administrator
   * @param demoted whether a writer was made a reader
   * @param records the access records that the call made
   */
  record Access(
      long at,
      String by,
      String space,
      String device,
      boolean member,
      boolean demoted,
      List<String> records)
      implements Event {
    public boolean writes() {
      return member && !demoted;
    }
  }

  /**
   * A device made a change, and the call returned.
   *
   * @param at just before the call
   * @param token the unique mark that the change leaves in its document
   * @param tally what it adds to the document's counter
   */
  record Wrote(
      long at, String device, String space, String document, String change, String token, int tally)
      implements Event {}

  /**
   * A device refused a change, saying that it is no longer a member or a writer.
   *
   * @param since just before the call
   */
  record Refused(long at, long since, String device, String space) implements Event {}

  /** A change inside a bundle. */
  record Change(String id, List<String> dependencies) {}

  /** What an item is, written once, when it is first seen anywhere. */
  record Described(
      long at, String space, String item, Kind kind, List<String> needs, List<Change> changes)
      implements Event {
    /** The kinds of item. */
    public enum Kind {
      BUNDLE,
      ATTACHMENT,
      ACCESS,
      SNAPSHOT
    }
  }

  /** An item is in a device's store. A device's events come in the order of its store's log. */
  record Held(long at, String device, String space, String item) implements Event {}

  /**
   * A device was told that an item is saved.
   *
   * @param since when that sync began
   */
  record Acked(long at, long since, String device, String space, String item) implements Event {}

  /**
   * A sync with the cluster ended.
   *
   * @param at the moment of completion that it reported, or else when it returned
   */
  record Synced(long at, long since, String device, boolean upToDate, List<String> problems)
      implements Event {}

  /** A device said that the host has lost something. */
  record Warned(long at, String device, String message) implements Event {}

  /**
   * What a device showed of a document.
   *
   * @param digest of the whole printed state
   * @param warned whether the device said that it may not be the whole story, for want of a key or
   *     a bundle
   * @param saysHeld whether the document said that some of its edits are held
   * @param last whether this is the final reading, after all held edits were admitted
   */
  record Read(
      long at,
      String device,
      String space,
      String document,
      List<String> tokens,
      long tally,
      String digest,
      boolean warned,
      boolean saysHeld,
      boolean last)
      implements Event {}

  /**
   * A fault, written when it is lifted.
   *
   * @param since by when it had taken effect
   * @param at just before it was lifted
   * @param silent whether its nodes could do nothing at all meanwhile
   */
  record Fault(long at, long since, String kind, List<Integer> nodes, boolean silent)
      implements Event {}

  /**
   * A voting node was asked for every item of a space that was acked before {@code since}.
   *
   * @param restarted whether that was before its process started, or before the space came to it;
   *     if not, this is a final audit
   */
  record Audited(
      long at, long since, int node, String space, List<String> missing, boolean restarted)
      implements Event {}

  /** A document that showed these tokens, among others, then had the status "saved". */
  record Saved(long at, String device, String space, List<String> tokens) implements Event {}

  /**
   * A device deleted its copy of a space. From then on it goes by another name, since the checks
   * take a store to only grow.
   *
   * @param carried the bundles of that space which it had from shipmates
   */
  record Freed(long at, String device, String space, List<String> carried) implements Event {}

  /**
   * A background sync's state was "up to date".
   *
   * @param since just before the call
   * @param asOf no later than the time that the state gave
   */
  record Assured(long at, long since, long asOf, String device) implements Event {}

  /**
   * A view of a space, such as a copy kept from its change feed, was compared with its documents.
   */
  record Viewed(long at, String device, String space, String view, List<String> differences)
      implements Event {}

  /** A node's disk held this as a decided version of the map, with its voters and settings. */
  record Decided(long at, int node, long version, String digest) implements Event {}

  /** These voters said that they had decided a new order, which was given at {@code since}. */
  record Ordered(long at, long since, List<Integer> voters) implements Event {}

  /** With every fault lifted, a device synced for the last time. */
  record Settled(long at, String device, boolean upToDate, long unackedChanges) implements Event {}

  /** All else is over. What follows is a rollback of the whole cluster, which is judged apart. */
  record Sequel(long at) implements Event {}

  /** Something went wrong that no fault excuses, such as an exception or a node that exited. */
  record Failed(long at, String who, String what) implements Event {}
}
