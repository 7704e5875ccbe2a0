package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/**
 * The encrypted changes of a document that is too short for a snapshot, taken out of the store so
 * that any thread can merge them.
 */
final class ShortDocument {
  private static final int MAX_BUNDLES = 32;
  private static final int MAX_CHANGES = 256;

  /** No byte of a change costs a document a kilobyte, so this much is never too large. */
  private static final long MAX_BYTES = Footprint.LIMIT >> 10;

  private final Topic topic;
  private final ChangeCipher cipher;
  private final Function<String, Topic> topics;
  private final Map<Hash, ContentKey> epochKeys = new HashMap<>();
  private final Hash space;

  /** For each change, the records by right of which it may sign the document off. */
  private final List<Map<Hash, Approvals.Standing>> rights = new ArrayList<>();

  private final List<Change> changes = new ArrayList<>();

  private final Set<Hash> parts = new HashSet<>();

  private ShortDocument(DocumentSource source) {
    topic = source.address.topic();
    space = source.address.space();
    cipher = source.shared.cipher();
    topics = source.shared.keyring().topics(source.address.space());
  }

  /** Null unless it is short, and all of it is sealed, readable and in effect. Needs the lock. */
  static @Nullable ShortDocument read(DocumentSource source) {
    if (!source.unsealed().isEmpty() || source.listed() != null) {
      return null;
    }
    List<Long> positions = source.store().positions(source.address.topic(), 0, MAX_BUNDLES + 1);
    if (positions.size() > MAX_BUNDLES) {
      return null;
    }
    ShortDocument document = new ShortDocument(source);
    for (long position : positions) {
      Slice slice = source.slice(position, source.store().entry(position).id());
      if (slice == null
          || document.changes.size() + slice.changes().size() > MAX_CHANGES
          || source.isHeld(slice)
          || source.keys.assumesMarks(slice)) {
        return null;
      }
      ContentKey key = source.shared.keyring().key(source.address.space(), slice.epoch());
      if (key == null) {
        return null;
      }
      document.epochKeys.put(slice.epoch(), key);
      document.changes.addAll(slice.changes());
      document.parts.addAll(slice.header().parts());
      Map<Hash, Approvals.Standing> rights =
          source.shared.keyring().approvals().rightsOf(slice.header().context(), slice.bundle());
      document.rights.addAll(Collections.nCopies(slice.changes().size(), rights));
      if (document.bytes() > MAX_BYTES) {
        return null;
      }
    }
    return document;
  }

  /** Those that its bundles name. */
  Set<Hash> parts() {
    return parts;
  }

  int bytes() {
    return changes.stream().mapToInt(change -> change.ciphertext().length).sum();
  }

  interface Reader<T> {
    T read(Document merged, Past past, Supplier<Seals> seals);
  }

  /** Merges it, and hands the result and its history to the reader. */
  <T> T merge(Reader<T> reader) {
    Map<Hash, DocumentKey> own = new HashMap<>();
    epochKeys.forEach((epoch, key) -> own.put(epoch, DocumentKey.of(key, topic)));
    DocumentKeys keys = new DocumentKeys(cipher, own::get);
    Predicate<String> isName = name -> DocumentNames.isOf(topic, name, topics);
    Document merged = new Document(isName);
    List<org.blindrelay.merge.Change> opened = new ArrayList<>();
    for (Change change : changes) {
      DocumentKey key = Objects.requireNonNull(own.get(change.context().epoch()));
      opened.add(keys.decrypt(key, change, false));
    }
    PieceMark.finished(opened).forEach(merged::apply);
    Set<Hash> waiting = StoredPast.waitingIn(merged);
    Past past =
        action -> opened.stream().filter(change -> !waiting.contains(change.id())).forEach(action);
    return reader.read(merged, past, () -> seals(opened, waiting, isName));
  }

  private Seals seals(
      List<org.blindrelay.merge.Change> opened, Set<Hash> waiting, Predicate<String> isName) {
    Seals seals = new Seals(space, isName);
    IntStream.range(0, opened.size())
        .filter(i -> !waiting.contains(opened.get(i).id()))
        .forEach(i -> seals.offer(opened.get(i), () -> rights.get(i)));
    return seals.settled(() -> History.of(opened), new HashMap<>());
  }
}
