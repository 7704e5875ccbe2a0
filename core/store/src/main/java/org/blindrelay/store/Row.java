package org.blindrelay.store;

/** The kinds of row, by the byte that follows a store's namespace in their keys. */
enum Row {
  /** A name, to a small value. */
  META('M'),
  /** A space's id, to its number, the end of its log and its place in the feed. */
  SPACE('S'),
  /** A place in the feed, to the id of the space that last grew there. */
  FEED('F'),
  /** A space's id and the id of an erased header whose packs are yet to be deleted. */
  CONDEMNED('X'),
  /** A space's id and the id of an item or part to fetch again, to which of the two it is. */
  DAMAGED('D'),
  /**
   * A space's id and the id of an item that a stored one needs, and that had not come before it.
   */
  AWAITED('A'),
  /** A space's id, a step and an item's id, to the parts that the step is about, if any. */
  ERASING('E'),
  /** The rest start with a space's number. A position, to a log entry; in BODIES, to the item. */
  LOG('L'),
  /** The position of an item that was moved in its log, to its body's key. */
  MOVED('V'),
  /** An item's id, to its position. */
  ID('I'),
  /** The id of an item that is only a cache. */
  CACHE('H'),
  /** A topic and a position, to later ones: a {@link TopicRow}. */
  TOPIC('T'),
  /** A position, to those of its item's topics that have no rows of their own yet. */
  UNSORTED('W'),
  /** A part's id, to its children; in BODIES, to the part. */
  PART('P'),
  /** A part's id, to the pack in the cold tier that has its bytes. */
  COLD('K'),
  /**
   * A part's id, to when a server's scrub last saw that it was needed, or first that it was not. A
   * device's, to when it last saw a slow upload of that device advance.
   */
  USE('U'),
  /** On a server, the id of a part of an erased attachment. */
  GONE('G'),
  /** The id of an item, a part or an erasure, and an erasure's, to what that lists of it. */
  LISTED('Z'),
  /** Another store's id, to how far its log has been read. */
  CURSOR('C'),
  /** A path, to a branch of the Merkle tree. */
  BRANCH('B'),
  /** Nothing, to the tree's root and the position that it covers. */
  ROOT('R');

  final char tag;

  Row(char tag) {
    this.tag = tag;
  }
}
