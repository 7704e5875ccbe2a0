package org.blindrelay.format;

import static java.util.stream.Collectors.toList;

import java.util.List;

/**
 * The ids of all that a bundle had of some documents. If an erasure lists that bundle with their
 * {@link #digest}, they prove to any store that those changes are erased, in whichever bundle.
 */
public final class Citation {
  private final Hash bundle;
  final List<Redaction.Leaf> leaves;

  Citation(Hash bundle, List<Redaction.Leaf> leaves) {
    this.bundle = bundle;
    this.leaves = leaves;
  }

  public Hash bundle() {
    return bundle;
  }

  public List<Hash> changes() {
    return leaves.stream().map(Redaction.Leaf::id).collect(toList());
  }

  public Hash digest() {
    Encoder out = Domain.ERASED_CHANGES.begin();
    leaves.forEach(leaf -> out.id(leaf.document()).id(leaf.id()));
    return out.hash();
  }
}
