package org.blindrelay.client.documents.snapshots;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * A fetched snapshot, and edits from shipmates that it may lack. Merging them takes the missing
 * history, so the stored version shows, and a conflict offers the fetched one.
 *
 * @param authors who made those edits
 */
public record PreviewFork(Preview fetched, String authors) {
  /** Returns null if the snapshot and its tail cover all that this device carries. */
  static @Nullable PreviewFork find(Preview fetched, DocumentSource source) {
    Statement snapshot = fetched.snapshot();
    if (snapshot == null) {
      return null;
    }
    Set<Hash> covered = Set.copyOf(fetched.awaited());
    Set<String> authors = new TreeSet<>();
    for (Hash id : source.shared.outbox().carriedBundles(source.address.space())) {
      Slice slice = !covered.contains(id) && source.isOfThisDocument(id) ? source.slice(id) : null;
      if (slice != null && !source.isHeld(slice)) {
        PublicKey author = slice.header().context().author();
        // The publisher's later edits need the frontier, so the stored ones are earlier.
        if (!author.equals(snapshot.author())) {
          authors.add(source.nameOf(author));
        }
      }
    }
    return authors.isEmpty() ? null : new PreviewFork(fetched, String.join(", ", authors));
  }

  Preview stored() {
    return new Preview(null, Map.of(), fetched.tail(), fetched.awaited(), fetched.access(), this);
  }

  public String warning(DocumentSource source) {
    return ("shown as stored here, with the edits of " + authors)
        + (". It lacks some of the snapshot by " + publisher(source))
        + ", which its conflicts offer, and is read-only until a sync merges the two";
  }

  public Conflict conflict(Document shown, DocumentSource source) {
    return new Conflict(
        snapshot().id().brief(),
        Conflict.Kind.VALUE,
        "",
        -1,
        List.of(valueOf(shown, authors), valueOf(fetched.merge(source), publisher(source))));
  }

  private static Conflict.Value valueOf(Document version, String author) {
    Hash change = version.heads().stream().findFirst().orElse(Hash.ZERO);
    return new Conflict.Value(version.value(), version.isDeleted(), author, change, false);
  }

  private String publisher(DocumentSource source) {
    return source.nameOf(snapshot().author());
  }

  private Statement snapshot() {
    return Objects.requireNonNull(fetched.snapshot());
  }
}
