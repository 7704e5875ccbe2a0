package org.blindrelay.chaos.check;

/** What a record is judged against. docs/promises.md has the full wording. */
public enum Promise {
  /** What was acked is never lost, and ends on three replicas. */
  P1,
  /** Nothing is applied before what it depends on, or that nobody wrote. */
  P2,
  /** The state shown is that of the changes held, each counted once. */
  P3,
  /** A completed sync has everything that was acked before its completion. */
  P4,
  /** One replica alone gives neither an ack nor "up to date". */
  QUORUM,
  /** A node that comes back holds everything acked before it votes. */
  CATCH_UP,
  /** A removed device cannot read what is written by those who know of the removal. */
  REMOVAL,
  /** A removal keeps what its administrator held, and a demotion also all that was acked. */
  KEPT,
  /** A document with a change that is without effect says so. */
  HELD,
  /** After a rollback of the whole cluster, a device's next sync gives back what it had saved. */
  HEALING,
  /** A document's status is "saved" only when two replicas have all of it. */
  SAVED,
  /** Freeing a space deletes no work that the device has yet to get acked. */
  FREEING,
  /** A background sync that shows "up to date" has saved its work, and is right as of its time. */
  BACKGROUND,
  /** The change feed, queries and a sync's account of attachments agree with the documents. */
  VIEWS,
  /** No version of the cluster map is decided twice. */
  MAP,
  /** Faults cost only time: nothing throws or exits, and all is well once they are lifted. */
  PROGRESS
}
