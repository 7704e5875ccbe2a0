package org.blindrelay.merge.crdt;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/** An immutable route from a document's root: map keys, and list items named by id. */
public final class Path {
  public static final Path ROOT = new Path(null, null, Ids.START);

  public final int length;

  /** The last step is this key, or if it is null, {@link #item}. */
  public final @Nullable String key;

  public final long item;
  private final @Nullable Path parent;

  private Path(@Nullable Path parent, @Nullable String key, long item) {
    this.parent = parent;
    this.key = key;
    this.item = item;
    this.length = parent == null ? 0 : parent.length + 1;
  }

  public Path key(String next) {
    Json.checkDepth(length + 1);
    return new Path(this, next, Ids.START);
  }

  public Path item(long next) {
    Json.checkDepth(length + 1);
    return new Path(this, null, next);
  }

  /** The path of the first {@code steps} steps. */
  public Path prefix(int steps) {
    Path path = this;
    while (path.length > steps && path.parent != null) {
      path = path.parent;
    }
    return path;
  }

  /** The same keys, with other ids for the items. */
  public Path withItems(LongUnaryOperator other) {
    if (parent == null) {
      return this;
    }
    return new Path(parent.withItems(other), key, key == null ? other.applyAsLong(item) : item);
  }

  /** The number of steps that two paths share from the root. */
  public int shared(Path other) {
    int shared = Math.min(length, other.length);
    Path a = prefix(shared);
    Path b = other.prefix(shared);
    for (; a.length > 0; a = a.prefix(a.length - 1), b = b.prefix(b.length - 1)) {
      if (a.item != b.item || (a.key != null && !a.key.equals(b.key))) {
        shared = a.length - 1;
      }
    }
    return shared;
  }

  /** In the same order on every device. */
  public static Collection<Path> inOrder(Collection<Path> paths, History history) {
    Map<Hash, Path> byDigest = new TreeMap<>();
    paths.forEach(path -> byDigest.put(path.digest(history), path));
    return byDigest.values();
  }

  /** Names it alike on every device. */
  public Hash digest(History history) {
    Encoder name = new Encoder();
    for (Path step = this; step.length > 0; step = step.prefix(step.length - 1)) {
      if (step.key != null) {
        name.u8(0).string(step.key);
      } else {
        name.u8(1).id(history.ids.id(Ids.node(step.item))).varint(Ids.code(step.item));
      }
    }
    return Domain.SNAPSHOT.begin().raw(name.toBytes()).hash();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Path path
        && item == path.item
        && Objects.equals(key, path.key)
        && Objects.equals(parent, path.parent);
  }

  @Override
  public int hashCode() {
    return 31 * Objects.hashCode(parent)
        + (key == null ? Long.hashCode(item * 0x9e3779b97f4a7c15L) : key.hashCode());
  }

  /** As a JSON Pointer, with a star for each list item. */
  @Override
  public String toString() {
    return parent == null ? "" : Pointer.child(parent.toString(), key == null ? "*" : key);
  }
}
