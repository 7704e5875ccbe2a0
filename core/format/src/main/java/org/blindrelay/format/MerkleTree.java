package org.blindrelay.format;

import java.util.ArrayList;
import java.util.List;

/**
 * The Merkle tree over a bundle's changes, or over an answer and its receipts. Leaves are hashed in
 * another domain than inner nodes. The odd node at the end of a level moves up unchanged. A level
 * is its hashes end to end.
 */
public final class MerkleTree {
  private MerkleTree() {}

  public static Hash root(byte[] leaves) {
    byte[] level = leaves;
    while (level.length > Hash.BYTES) {
      level = parents(level);
    }
    return Hash.at(level, 0);
  }

  /** For each leaf, the siblings on its way to the root. */
  public static List<List<Hash>> paths(byte[] leaves) {
    List<List<Hash>> paths = new ArrayList<>();
    while (paths.size() < leaves.length / Hash.BYTES) {
      paths.add(new ArrayList<>());
    }
    int height = 0;
    for (byte[] level = leaves; level.length > Hash.BYTES; level = parents(level), height++) {
      List<Hash> nodes = new Decoder(level).hashes(level.length / Hash.BYTES);
      for (int i = 0; i < paths.size(); i++) {
        int sibling = (i >> height) ^ 1;
        if (sibling < nodes.size()) {
          paths.get(i).add(nodes.get(sibling));
        }
      }
    }
    return paths;
  }

  public static Hash rootFromPath(Hash leaf, int index, int count, List<Hash> path) {
    FormatException.check(index >= 0 && index < count, "a Merkle path starts outside its tree");
    Hash hash = leaf;
    int used = 0;
    for (int at = index, size = count; size > 1; at /= 2, size = (size + 1) / 2) {
      if ((at ^ 1) < size) {
        FormatException.check(used < path.size(), "a Merkle path is too short");
        Hash sibling = path.get(used++);
        hash = at % 2 == 0 ? join(hash, sibling) : join(sibling, hash);
      }
    }
    FormatException.check(used == path.size(), "a Merkle path is too long");
    return hash;
  }

  private static Hash join(Hash left, Hash right) {
    return root(new Encoder().id(left).id(right).toBytes());
  }

  private static byte[] parents(byte[] level) {
    int count = level.length / Hash.BYTES;
    byte[] parents = new byte[(count + 1) / 2 * Hash.BYTES];
    Scratch scratch = new Scratch();
    for (int at = 0; at < count / 2 * Hash.BYTES; at += Hash.BYTES) {
      scratch.begin().u8(Domain.CHANGE_TREE.tag).raw(level, 2 * at, 2 * Hash.BYTES);
      scratch.hashInto(parents, at);
    }
    if (count % 2 == 1) {
      System.arraycopy(
          level, level.length - Hash.BYTES, parents, parents.length - Hash.BYTES, Hash.BYTES);
    }
    return parents;
  }
}
