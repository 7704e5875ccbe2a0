package org.blindrelay.client.documents;

import org.jspecify.annotations.Nullable;

/** How much of one document's history a device holds, and so what it may do with it. */
enum Holding {
  /**
   * All that the cluster had at the last sync, be that nothing. It is in the log, or came ahead.
   */
  WHOLE(null),

  /** Its space is behind, and no replica has said what that leaves out. It can be edited. */
  UNKNOWN(null),

  /** The cluster has, or may have, more of it. An edit would make a rival document. */
  AWAITED(
      "may be among the older documents, which have not been downloaded yet; fetch it, as with 'doc get"
          + " --fetch', or sync the whole history"),

  /** It has all its bundles, but which of them are held takes the log. It shows what that has. */
  UNDECIDED(
      "has edits by a former member, and only the space's history tells which of them stand; it"
          + " is not shown, or not in full, until a sync has brought that"),

  /** It shows a published snapshot, and what follows that. */
  FROM_SNAPSHOT("was fetched ahead of its history, and can only be read; sync first");

  /** Why it cannot be edited, as the rest of a sentence about it. */
  final @Nullable String whyReadOnly;

  Holding(@Nullable String whyReadOnly) {
    this.whyReadOnly = whyReadOnly;
  }

  /** Whether it is known that what shows of it, be that nothing, is not all. */
  boolean isToCome() {
    return this == AWAITED || this == UNDECIDED;
  }
}
