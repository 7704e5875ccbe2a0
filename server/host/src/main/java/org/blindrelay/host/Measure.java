package org.blindrelay.host;

/** What a node counts and times for its operator. None of it names a device or a space. */
public enum Measure {
  SYNC(Kind.MICROS, "A sync through this gateway, from its first request to its end."),
  ADMISSION_WAIT(Kind.MICROS, "How long a connection waited for its turn at this gateway."),
  DEVICES_SENT_ON(Kind.COUNT, "Devices told to take another gateway."),
  DEVICES_DEFERRED(Kind.COUNT, "Devices told to come back later, since the line was full."),
  RECEIPT(Kind.MICROS, "From a Put's arrival to its receipt, with the fsync and any leases."),
  RECEIPTED_ITEMS(Kind.COUNT, "Items that this node's receipts covered. Two receipts make an ack."),
  ANSWER(Kind.MICROS, "From a Read's arrival to its signed answer."),
  READS_HEDGED(Kind.COUNT, "Reads that this gateway sent to third replicas, since two were slow."),
  PART_CACHE_BYTES(Kind.COUNT, "Bytes of popular parts that this gateway sent from its cache."),
  PART_CACHE_MISSES(Kind.COUNT, "Parts that a replica wrongly took this gateway to have."),
  LEASES(Kind.COUNT, "Answers given under a read lease."),
  LEASE_STALL(Kind.MICROS, "How long a lease held up receipts, for each one that did."),
  REFUSALS(Kind.COUNT, "Requests that this node's replicas refused."),
  UPLOADS_AT_QUOTA(Kind.COUNT, "Puts from devices with under a tenth of their quota left."),
  FSYNC(Kind.MICROS, "One fsync of the store's log."),
  LINKS_DIALLED(Kind.COUNT, "Links that this node opened to other nodes, for data."),
  LINKS_ACCEPTED(Kind.COUNT, "Links that devices and other nodes opened to this node, for data."),
  FRAMES_RECEIVED(Kind.COUNT, "Frames that arrived over those links."),
  BYTES_RECEIVED(Kind.COUNT, "Bytes that arrived over those links, TLS included."),
  STORE_REOPENINGS(Kind.COUNT, "Times that the node started afresh after a disk failure or a bug."),
  ROWS_LOST(Kind.COUNT, "Fsynced rows that a damaged log had lost, when the store was opened."),
  SCRUBBED_BYTES(Kind.COUNT, "Bytes that the scrub has checked."),
  SCRUB_FINDS(Kind.COUNT, "Damaged items and parts that the scrub has found."),
  COLD_MOVED_BYTES(Kind.COUNT, "Bytes that left this node, once both buckets had given them back."),
  COLD_READ_BYTES(Kind.COUNT, "Bytes fetched from a bucket for a reader."),
  COLD_SCRUBBED_BYTES(Kind.COUNT, "Cold bytes that the scrub has checked in both buckets."),
  COLD_FAULTS(Kind.COUNT, "Requests to a bucket that failed, or took over 5 s."),
  COLD_BAD_COPIES(Kind.COUNT, "Objects that a bucket had lost, or gave wrong bytes for."),
  COLD_MENDED_COPIES(Kind.COUNT, "Objects written again from the other bucket's copy."),
  RECLAIMED_PARTS(Kind.COUNT, "Parts deleted because nothing needed them.");

  /** What a measure's amounts are. */
  public enum Kind {
    /** To be added up. */
    COUNT,
    /** Each is one duration, in microseconds. */
    MICROS
  }

  public final Kind kind;
  public final String meaning;

  Measure(Kind kind, String meaning) {
    this.kind = kind;
    this.meaning = meaning;
  }
}
