package org.blindrelay.format;

import java.util.ArrayList;
import java.util.List;

/**
 * The Merkle tree over a bundle's changes. Leaves are change ids, which are hashed in another
 * domain than inner nodes. The odd node at the end of a level moves up unchanged.
 */
final class ChangeTree {
  private ChangeTree() {}

  static Hash root(List<Change> changes) {
    Hash[] level = leaves(changes);
    while (level.length > 1) {
      level = parents(level);
    }
    return level[0];
  }

  /** For each change, the siblings on its way to the root. */
  static List<List<Hash>> paths(List<Change> changes) {
    List<List<Hash>> paths = new ArrayList<>();
    changes.forEach(change -> paths.add(new ArrayList<>()));
    int height = 0;
    for (Hash[] level = leaves(changes); level.length > 1; level = parents(level), height++) {
      for (int i = 0; i < paths.size(); i++) {
        int sibling = (i >> height) ^ 1;
        if (sibling < level.length) {
          paths.get(i).add(level[sibling]);
        }
      }
    }
    return paths;
  }

  static Hash rootFromPath(Hash leaf, int index, int count, List<Hash> path) {
    FormatException.check(index < count, "a change's place is outside its bundle");
    Hash hash = leaf;
    int used = 0;
    Scratch scratch = new Scratch();
    for (int at = index, size = count; size > 1; at /= 2, size = (size + 1) / 2) {
      if ((at ^ 1) < size) {
        FormatException.check(used < path.size(), "a Merkle path is too short");
        Hash sibling = path.get(used++);
        hash = at % 2 == 0 ? join(scratch, hash, sibling) : join(scratch, sibling, hash);
      }
    }
    FormatException.check(used == path.size(), "a Merkle path is too long");
    return hash;
  }

  private static Hash[] leaves(List<Change> changes) {
    Hash[] leaves = new Hash[changes.size()];
    for (int i = 0; i < leaves.length; i++) {
      leaves[i] = changes.get(i).id();
    }
    return leaves;
  }

  private static Hash[] parents(Hash[] level) {
    Hash[] parents = new Hash[(level.length + 1) / 2];
    Scratch scratch = new Scratch();
    for (int i = 0; i < level.length; i += 2) {
      parents[i / 2] = i + 1 < level.length ? join(scratch, level[i], level[i + 1]) : level[i];
    }
    return parents;
  }

  private static Hash join(Scratch scratch, Hash left, Hash right) {
    scratch.begin().u8(Domain.CHANGE_TREE.tag).id(left).id(right);
    return scratch.hash();
  }
}
