package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A Merkle tree over a space's item ids, split by hex digit. Its shape depends only on the set: a
 * node with more than {@link #MAX_LEAF_IDS} ids is a branch, and any other is a leaf.
 *
 * <p>Only branches are stored; a leaf is a range of the id index. The stored tree covers a prefix
 * of the arrival log, and is advanced in atomic steps. An instance is valid until the space grows.
 */
public final class SetTree {
  public static final int MAX_LEAF_IDS = 32;
  private static final int FOLD_STEP_ENTRIES = 8192;
  private static final Hash EMPTY_LEAF = leafHash(List.of());

  /** An id, and where in this store's log it arrived. */
  public record Member(Hash id, long position) {}

  private final SpaceStore space;
  private final Engine engine;
  private long covered;
  private Hash root = EMPTY_LEAF;

  SetTree(SpaceStore space, Engine engine) {
    this.space = space;
    this.engine = engine;
    byte[] row = engine.get(INDEX, space.key(Row.ROOT).toBytes());
    if (row != null) {
      Decoder in = new Decoder(row);
      covered = in.varint();
      root = in.hash();
    }
  }

  public Hash root() {
    return root;
  }

  /** The hashes of a branch's children, or null if the node is a leaf. */
  public @Nullable List<Hash> branch(TreePath path) {
    byte[] row = engine.get(INDEX, branchKey(path));
    return row == null ? null : new Decoder(row).hashes();
  }

  /** The hashes of any node's children, also where this tree is too small to store them. */
  public List<Hash> children(TreePath path) {
    List<Hash> stored = branch(path);
    if (stored != null) {
      return stored;
    }
    List<Hash> hashes = new ArrayList<>();
    split(path, ids(members(path))).forEach(group -> hashes.add(leafHash(group)));
    return hashes;
  }

  /** Everything under a node, in order of id. */
  public List<Member> members(TreePath path) {
    List<Member> members = new ArrayList<>();
    byte[] prefix = space.key(Row.ID).toBytes();
    engine.scan(
        INDEX,
        space.key(Row.ID).fixed(path.first(), Long.BYTES).toBytes(),
        Keys.after(space.key(Row.ID).fixed(path.last(), Long.BYTES).toBytes()),
        (key, value) -> {
          long position = new Decoder(value).varint() >> 1;
          if (position <= covered) {
            members.add(new Member(Store.rest(key, prefix).hash(), position));
          }
          return true;
        });
    return members;
  }

  long lag() {
    return space.end().position() - covered;
  }

  void fold() {
    while (lag() > 0) {
      List<Hash> added = new ArrayList<>();
      space.log(covered, FOLD_STEP_ENTRIES).forEach(entry -> added.add(entry.id()));
      if (added.isEmpty()) {
        throw new StoreException("the log of space " + space.id().brief() + " has a gap");
      }
      covered += added.size();
      Map<Long, List<Hash>> branches = new TreeMap<>();
      root = update(TreePath.ROOT, added, branches);
      Batch batch = Batch.recomputable();
      branches.forEach(
          (code, hashes) ->
              batch.put(INDEX, branchKey(new TreePath(code)), new Encoder().ids(hashes).toBytes()));
      byte[] row = new Encoder().varint(covered).id(root).toBytes();
      engine.write(batch.put(INDEX, space.key(Row.ROOT).toBytes(), row));
    }
  }

  private Hash update(TreePath path, List<Hash> added, Map<Long, List<Hash>> branches) {
    List<Hash> stored = branch(path);
    if (stored == null) {
      return build(path, ids(members(path)), branches);
    }
    List<Hash> hashes = new ArrayList<>(stored);
    List<List<Hash>> groups = split(path, added);
    for (int digit = 0; digit < TreePath.FAN_OUT; digit++) {
      if (!groups.get(digit).isEmpty()) {
        hashes.set(digit, update(path.child(digit), groups.get(digit), branches));
      }
    }
    return putBranch(path, hashes, branches);
  }

  private static Hash build(TreePath path, List<Hash> sorted, Map<Long, List<Hash>> branches) {
    if (sorted.size() <= MAX_LEAF_IDS || path.isDeepest()) {
      return leafHash(sorted);
    }
    List<Hash> hashes = new ArrayList<>();
    for (List<Hash> group : split(path, sorted)) {
      hashes.add(build(path.child(hashes.size()), group, branches));
    }
    return putBranch(path, hashes, branches);
  }

  private static Hash putBranch(TreePath path, List<Hash> hashes, Map<Long, List<Hash>> branches) {
    branches.put(path.code(), hashes);
    return Domain.SET_BRANCH.begin().ids(hashes).hash();
  }

  private static Hash leafHash(List<Hash> sorted) {
    return Domain.SET_LEAF.begin().ids(sorted).hash();
  }

  private static List<List<Hash>> split(TreePath path, List<Hash> ids) {
    List<List<Hash>> groups = new ArrayList<>();
    for (int digit = 0; digit < TreePath.FAN_OUT; digit++) {
      groups.add(new ArrayList<>());
    }
    ids.forEach(id -> groups.get(path.digit(id)).add(id));
    return groups;
  }

  private static List<Hash> ids(List<Member> members) {
    List<Hash> ids = new ArrayList<>(members.size());
    members.forEach(member -> ids.add(member.id()));
    return ids;
  }

  private byte[] branchKey(TreePath path) {
    return space.key(Row.BRANCH).varint(path.code()).toBytes();
  }
}
