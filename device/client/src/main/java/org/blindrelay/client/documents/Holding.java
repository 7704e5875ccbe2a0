package org.blindrelay.client.documents;

import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Joining;
import org.jspecify.annotations.Nullable;

/** How much of one document's history a device holds, and so what it may do with it. */
enum Holding {
  /**
   * All that the cluster had at the last sync, be that nothing. It is in the log, or came ahead.
   */
  WHOLE(null),

  /**
   * Its space is behind, and no replica has said what that leaves out. What is here can be edited.
   */
  UNKNOWN(null),

  /** The cluster has, or may have, more of it. An edit would make a rival document. */
  AWAITED(
      "may be among the older documents, which have not been downloaded yet; fetch it, as with 'doc get"
          + " --fetch', or sync the whole history"),

  /**
   * It has all its bundles, but which of them are held takes the log. It shows once that has them.
   */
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

  static Holding of(DocumentSource source, boolean hasPreview) {
    Coverage coverage = source.shared.following().coverage();
    Hash space = source.address.space();
    if (hasPreview) {
      return FROM_SNAPSHOT;
    } else if (source.listed() != null) {
      return source.isUndecided() ? UNDECIDED : coverage.isFollowed(space) ? WHOLE : UNKNOWN;
    } else if (coverage.isJoining(space)) {
      Joining joining = new Joining(source.shared.verifiedStore().store().engine(), space);
      return joining.mayHave(source.address.topic()) && !source.isErased() ? AWAITED : WHOLE;
    }
    return coverage.isBehind(space) ? UNKNOWN : WHOLE;
  }

  /** Whether the log alone would give an older value of an {@link #UNDECIDED} one than it had. */
  static boolean wouldGoBack(DocumentSource source) {
    Ahead.Listed listed = source.listed();
    return listed != null
        && source.isUndecided()
        && !listed.inOrder().stream().allMatch(source.store()::holds);
  }

  /** The rest of a sentence about the document. Null only if it is {@link #WHOLE}. */
  @Nullable String whyNotWhole(Coverage coverage, Hash space) {
    if (this == WHOLE) {
      return null;
    }
    return whyReadOnly != null
        ? whyReadOnly
        : "may have more on the cluster, as its space " + coverage.whyBehind(space);
  }

  /** Whether it is known that what shows of it, be that nothing, is not all. */
  boolean isToCome() {
    return this == AWAITED || this == UNDECIDED;
  }
}
