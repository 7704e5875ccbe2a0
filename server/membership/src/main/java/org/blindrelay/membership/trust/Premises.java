package org.blindrelay.membership.trust;

import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** A node's folder, and the place where its store belongs. Each write is durable and whole. */
public interface Premises {
  /**
   * What lies in that place.
   *
   * @param id that of a store's label, or zero
   */
  record Found(Kind kind, long id) {
    public static final Found NOTHING = new Found(Kind.NOTHING, 0);
    public static final Found OUT_OF_REACH = new Found(Kind.OUT_OF_REACH, 0);

    /** The last is such as a link to a disk that is absent. */
    public enum Kind {
      STORE,
      NOTHING,
      OUT_OF_REACH
    }

    public static Found store(long id) {
      return new Found(Kind.STORE, id);
    }
  }

  Found look();

  /** Whether the store that lies there says that it has served another cluster than this. */
  default boolean isOfAnotherCluster(PublicKey cluster) {
    return false;
  }

  /** Null if the folder has never had a store. */
  @Nullable OwnStore ownStore();

  void keep(OwnStore store);

  /** Labels the store that lies there, or the one that is about to be made. */
  void label(long id);

  /** Makes an empty store. */
  void makeStore();
}
