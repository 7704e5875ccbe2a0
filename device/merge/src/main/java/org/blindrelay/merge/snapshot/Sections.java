package org.blindrelay.merge.snapshot;

import static org.blindrelay.format.FormatException.check;

import java.util.Map;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;

/**
 * Fetches and parses the parts of a snapshot. Every failure leaves here as a {@link
 * SnapshotException}, so that it is never mistaken for a fault of the change being applied.
 */
public final class Sections {
  public static final Sections NONE =
      new Sections(
          digest -> {
            throw new IllegalArgumentException("no section " + digest.brief());
          });

  private final Snapshot.Source source;

  public Sections(Snapshot.Source source) {
    this.source = source;
  }

  /** Adds a section to those of a new snapshot, and returns its digest. */
  public static Hash add(Map<Hash, byte[]> written, byte[] section) {
    Hash digest = digest(section);
    written.put(digest, section);
    return digest;
  }

  public static <T> T parse(byte[] bytes, Function<Decoder, T> parser) {
    return parse(bytes, 0, bytes.length, parser);
  }

  public static <T> T parse(byte[] bytes, int offset, int length, Function<Decoder, T> parser) {
    try {
      return parser.apply(new Decoder(bytes, offset, length));
    } catch (FormatException e) {
      throw new SnapshotException(e);
    }
  }

  public byte[] fetch(Hash digest) {
    try {
      byte[] section = source.section(digest);
      check(digest(section).equals(digest), "a section does not match its digest");
      return section;
    } catch (TooLargeException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new SnapshotException(e);
    }
  }

  private static Hash digest(byte[] section) {
    return Domain.SNAPSHOT.begin().raw(section).hash();
  }
}
