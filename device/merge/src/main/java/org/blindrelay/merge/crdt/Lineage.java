package org.blindrelay.merge.crdt;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.SharedList.Item;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Which row a list item is a version of. It stands in for the id that a row lacks, when a save, an
 * undo or going back writes the row as a new item. That change says so with a mark: the removal of
 * a member of the new item whose name starts with NUL.
 *
 * <p>Overwriting an item starts a new lineage, which is how both of two versions are kept.
 *
 * @param tag names the row's first item, alike on every device
 * @param root the tag that it would have if no item of the row had been overwritten
 * @param isSure whether no row with another tag is likely to be the same
 */
public record Lineage(long tag, long root, boolean isSure) {
  private static final String PREFIX = "\0was ";
  private static final String TAG = "([A-Za-z0-9+/]{11})";
  private static final Pattern NAME = Pattern.compile(PREFIX + TAG + TAG + "?(\\??)");
  private static final int IS_SURE = 1;
  private static final int HAS_ROOT = 2;

  static Lineage read(Decoder from) {
    long tag = from.fixed(Long.BYTES);
    int flags = from.varint(IS_SURE | HAS_ROOT);
    long root = (flags & HAS_ROOT) == 0 ? tag : from.fixed(Long.BYTES);
    return new Lineage(tag, root, (flags & IS_SURE) != 0);
  }

  void write(Encoder to) {
    to.fixed(tag, Long.BYTES).varint((isSure ? IS_SURE : 0) | (root == tag ? 0 : HAS_ROOT));
    if (root != tag) {
      to.fixed(root, Long.BYTES);
    }
  }

  /** Null if the edit in the making began it, since that has no hash yet. */
  public static @Nullable Lineage of(Item item, History history) {
    return Ids.node(item.id) < history.size()
        ? of(item.id, item.origin, history)
        : item.origin.lineage();
  }

  /** That of an item which an applied change inserted. */
  public static Lineage of(long item, Origin origin, History history) {
    Lineage marked = origin.lineage();
    if (marked != null) {
      return marked;
    }
    int change = ByteBuffer.wrap(history.ids.id(Ids.node(item)).toBytes()).getInt();
    long tag =
        (long) hintOf(item, origin, history) << Integer.SIZE | Integer.toUnsignedLong(change);
    long root = origin.isOverwritten() ? of(item, origin.withoutOverwrites(), history).tag : tag;
    return new Lineage(tag, root, isSure(origin));
  }

  /** That of a removed item, which the state has forgotten, from the operations in it. */
  public static Lineage ofRemoved(Path item, List<Step> steps, History history) {
    Origin origin = Origin.NONE;
    for (Step step : steps) {
      Operation operation = step.operation();
      Lineage marked = markedBy(operation);
      boolean isInserter = step.node() == Ids.node(item.item);
      if (isInserter && marked != null && operation.path().length == item.length + 1) {
        origin = origin.with(marked);
      }
    }
    return of(item.item, origin, history);
  }

  static boolean isSure(Item item) {
    return isSure(item.origin);
  }

  private static boolean isSure(Origin origin) {
    Lineage marked = origin.lineage();
    return marked != null
        ? marked.isSure
        : origin.source() == Origin.Source.NEW && !origin.isOverwritten();
  }

  static boolean isShared(Item one, Item other, History history) {
    Lineage first = of(one, history);
    Lineage second = of(other, history);
    return first != null && second != null && first.tag == second.tag;
  }

  /** Whether one change made the first items of both. */
  static boolean beganTogether(Item one, Item other, History history) {
    Lineage first = of(one, history);
    Lineage second = of(other, history);
    return first != null && second != null && (int) first.tag == (int) second.tag;
  }

  /** The first half of an item's tag, which takes no page of a snapshot to tell. */
  static int hintOf(Item item, History history) {
    return hintOf(item.id, item.origin, history);
  }

  private static int hintOf(long item, Origin origin, History history) {
    Lineage marked = origin.lineage();
    if (marked != null) {
      return (int) (marked.tag >> Integer.SIZE);
    }
    int node = Ids.node(item);
    int depth = node < history.size() ? history.graph.depth(node) : 0;
    return depth * 0x9e3779b1 + 2 * Ids.code(item) + (origin.isOverwritten() ? 1 : 0);
  }

  public Lineage doubted() {
    return new Lineage(tag, root, false);
  }

  Lineage withoutOverwrites() {
    return new Lineage(root, root, isSure);
  }

  /** Marks an item that the edit has inserted. */
  public void mark(Editor editor, Path item) {
    String name = PREFIX + print(tag) + (root == tag ? "" : print(root));
    editor.emit(Kind.REMOVE, item.key(isSure ? name : name + "?"), Value.NULL);
  }

  /** What an operation says, or null if it is no such mark. */
  public static @Nullable Lineage markedBy(Operation operation) {
    Path path = operation.path();
    String key = path.key;
    if (operation.kind() != Kind.REMOVE
        || key == null
        || !key.startsWith(PREFIX)
        || path.length <= 2
        || path.prefix(path.length - 1).key != null) {
      return null;
    }
    Matcher name = NAME.matcher(key);
    if (!name.matches()) {
      return null;
    }
    long tag = parse(name.group(1));
    long root = name.group(2) == null ? tag : parse(name.group(2));
    return new Lineage(tag, root, name.group(3).isEmpty());
  }

  private static String print(long tag) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(tag).array();
    return Base64.getEncoder().withoutPadding().encodeToString(bytes);
  }

  private static long parse(String tag) {
    return ByteBuffer.wrap(Base64.getDecoder().decode(tag)).getLong();
  }
}
