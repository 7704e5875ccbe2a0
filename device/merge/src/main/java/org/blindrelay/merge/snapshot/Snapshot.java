package org.blindrelay.merge.snapshot;

import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;

/**
 * A document's state in canonical form: the same applied changes give the same bytes.
 *
 * <p>The root holds the value and the digest of every section, so whoever trusts the root can trust
 * the sections, and two snapshots are equal when their roots are. Sections hold merge metadata and
 * are read only when a change needs them. Those that describe old history keep their digests from
 * one snapshot to the next, so store only the ones that you lack.
 */
public final class Snapshot {
  /** The first byte of a root. A snapshot of another version is of no use, and is made again. */
  public static final int VERSION = 6;

  /** Supplies sections by digest, at any time in the life of the loaded document. */
  @FunctionalInterface
  public interface Source {
    byte[] section(Hash digest);
  }

  private final byte[] root;
  private final Map<Hash, byte[]> written;
  private final Sections unchanged;

  public Snapshot(byte[] root, Map<Hash, byte[]> written, Sections unchanged) {
    this.root = root;
    this.written = written;
    this.unchanged = unchanged;
  }

  /** Lists the sections that a root names, without repeats. */
  public static List<Hash> sectionsOf(byte[] root) {
    return Sections.parse(root, Directory::read).digests();
  }

  /** Returns the root itself, not a copy. */
  public byte[] root() {
    return root;
  }

  public List<Hash> sections() {
    return sectionsOf(root);
  }

  /**
   * Returns a section. An unchanged one comes from the source that the document was loaded from.
   */
  public byte[] section(Hash digest) {
    byte[] bytes = written.get(digest);
    return bytes != null ? bytes : unchanged.fetch(digest);
  }
}
