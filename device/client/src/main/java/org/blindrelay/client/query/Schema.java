package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Index;
import org.blindrelay.client.Review;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.sync.state.PrivateRow;

/** A catalog's indexes, numbered: first the built-in ones, then the declared ones in order. */
record Schema(List<Index> declared, boolean isOfAllSpaces) {
  /** Rises when a value gives other terms than it did, so that indexes are made again. */
  private static final int TERMS_VERSION = 2;

  static final int NAME = 0;
  static final int STATUS = 1;
  private static final int CONFLICTS = 2;
  private static final int SIGN_OFF = 3;

  /** Lists the documents that no query can judge. They have a name, but no status. */
  static final int TOO_LARGE = 127;

  /** Lists the deleted documents with edits that their deletion had not seen. */
  static final int CONTESTED_DELETIONS = 126;

  /** In the catalog of all spaces, these list every document by its space's id, and by its name. */
  static final int SPACE_ID = 125;

  private static final int SPACE = 124;

  /** Lists the documents that are in review, by their state. */
  static final int REVIEW = 123;

  /** Each takes some 400 bytes of the heap while it is entered. */
  private static final long MAX_TERMS = Footprint.LIMIT / 400;

  private static final List<String> BUILT_IN =
      List.of(Index.NAME, Index.STATUS, Index.CONFLICTS, Index.SIGN_OFF);

  /** A damaged row counts as no declaration, so that declaring again mends it. */
  static Schema load(Engine engine, Hash space) {
    List<Index> declared = new ArrayList<>();
    byte[] row = engine.getUnlessDamaged(PRIVATE, key(space));
    for (Decoder in = new Decoder(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      String name = in.string();
      Index.Kind kind = Index.Kind.valueOf(in.string());
      List<String> pointers = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        pointers.add(in.string());
      }
      declared.add(new Index(name, kind, pointers));
    }
    return new Schema(List.copyOf(declared), space.equals(Queries.ALL_SPACES));
  }

  /** The spaces that have declared an index. */
  static List<Hash> spaces(Engine engine) {
    List<Hash> spaces = new ArrayList<>();
    byte[] prefix = PrivateRow.INDEXES.key();
    engine.scanKeys(
        PRIVATE,
        prefix,
        Keys.after(prefix),
        key -> spaces.add(new Decoder(key, prefix.length, Hash.BYTES).hash()));
    return spaces;
  }

  void save(Engine engine, Hash space) {
    engine.write(
        declared.isEmpty()
            ? new Batch().delete(PRIVATE, key(space))
            : new Batch().put(PRIVATE, key(space), encode().toBytes()));
  }

  Hash digest() {
    return encode().u8(TERMS_VERSION).hash();
  }

  /** Adds an index, or replaces the one of that name. */
  Schema with(Index index) {
    List<Index> next = new ArrayList<>(declared);
    int place = placeOf(index.name());
    if (place >= 0) {
      next.set(place, index);
    } else if (next.size() < Index.MAX_PER_SPACE) {
      next.add(index);
    } else {
      throw new BlindrelayException(
          "A space may have " + Index.MAX_PER_SPACE + " indexes. Drop one first.");
    }
    return new Schema(List.copyOf(next), isOfAllSpaces);
  }

  Schema without(String name) {
    List<Index> next = new ArrayList<>(declared);
    if (!next.removeIf(index -> index.name().equals(name))) {
      throw unknown(name);
    }
    return new Schema(List.copyOf(next), isOfAllSpaces);
  }

  /** The number of an index, which must be of that kind. */
  int number(String name, Index.Kind wanted) {
    int place = placeOf(name);
    int builtIn = isOfAllSpaces && name.equals(Index.SPACE) ? SPACE : BUILT_IN.indexOf(name);
    if (place < 0 && builtIn < 0) {
      throw unknown(name);
    }
    if (wanted != (place < 0 ? Index.Kind.FIELD : declared.get(place).kind())) {
      throw new BlindrelayException(
          ("'" + name + "' is no " + wanted.name().toLowerCase(Locale.ROOT) + " index.")
              + " Search in a text index; compare, sort and count by a field index.");
    }
    return place < 0 ? builtIn : BUILT_IN.size() + place;
  }

  /**
   * All that a document is to be listed under: next to nothing, unless it exists. Throws if that is
   * too much for the heap.
   */
  Set<Term> terms(Shown shown) {
    Set<Term> terms = new LinkedHashSet<>();
    String name = shown.name();
    JsonObject value = shown.value();
    if (name != null && !shown.exists() && shown.hasConflicts()) {
      terms.add(new Term(CONTESTED_DELETIONS, new Bytes(Values.encode(name)), true));
    }
    if (name == null || !shown.exists()) {
      return terms;
    }
    terms.add(new Term(NAME, new Bytes(Values.encode(name)), true));
    if (value == null) {
      terms.add(new Term(TOO_LARGE, new Bytes(Values.encode(name)), true));
      return terms;
    }
    terms.add(termOf(shown.status()));
    byte[] conflicts = Values.encode(new JsonPrimitive(shown.hasConflicts()));
    terms.add(new Term(CONFLICTS, new Bytes(conflicts), true));
    terms.add(new Term(SIGN_OFF, new Bytes(Values.encode(Fields.valueOf(shown.signOff()))), true));
    if (shown.review() != Review.State.NONE) {
      terms.add(new Term(REVIEW, new Bytes(Values.encode(Fields.valueOf(shown.review()))), true));
    }
    return withDeclared(name, value, terms);
  }

  static Term termOf(DocumentStatus status) {
    return new Term(STATUS, new Bytes(Values.encode(Fields.valueOf(status))), true);
  }

  /** Whether an index tells of a document's state, and not of its name or value. */
  static boolean isOfState(int index) {
    return index == STATUS || index == CONFLICTS || index == SIGN_OFF || index == REVIEW;
  }

  /** The terms in all other indexes. */
  Set<Term> termsOfValue(String space, String name, JsonObject value) {
    Set<Term> terms = new LinkedHashSet<>();
    terms.add(new Term(NAME, new Bytes(Values.encode(name)), true));
    terms.add(new Term(SPACE, new Bytes(Values.encode(space)), true));
    return withDeclared(name, value, terms);
  }

  private Set<Term> withDeclared(String name, JsonObject value, Set<Term> terms) {
    for (int i = 0; i < declared.size(); i++) {
      Index index = declared.get(i);
      if (index.kind() == Index.Kind.FIELD) {
        addValues(index, BUILT_IN.size() + i, value, terms);
      } else {
        int number = BUILT_IN.size() + i;
        visitTexts(number, name, value, text -> addWords(text, number, terms));
      }
    }
    return terms;
  }

  static List<Term> termsOfSpace(Hash id, String name) {
    return List.of(
        new Term(SPACE_ID, new Bytes(id.toBytes()), true),
        new Term(SPACE, new Bytes(Values.encode(name)), true));
  }

  /** Visits what the text index with this number takes from a document. */
  void visitTexts(int number, String name, JsonObject value, Consumer<String> texts) {
    Index index = declared.get(number - BUILT_IN.size());
    if (Fields.takesName(index)) {
      texts.accept(name);
    }
    Fields.visit(
        index,
        value,
        found -> {
          if (found instanceof JsonPrimitive scalar && !scalar.isBoolean()) {
            texts.accept(scalar.getAsString());
          }
        });
  }

  private static void addValues(Index index, int number, JsonObject document, Set<Term> terms) {
    NavigableSet<Bytes> values = new TreeSet<>();
    Fields.visit(index, document, found -> values.add(new Bytes(Values.encodeField(found))));
    terms.add(
        new Term(number, values.isEmpty() ? new Bytes(Values.NONE) : values.pollFirst(), true));
    values.forEach(other -> add(new Term(number, other, false), terms));
  }

  private static void addWords(String text, int number, Set<Term> terms) {
    Words.split(text, word -> add(new Term(number, new Bytes(word.getBytes(UTF_8)), false), terms));
  }

  private static void add(Term term, Set<Term> terms) {
    if (terms.add(term) && terms.size() > MAX_TERMS) {
      throw TooLargeException.ofDocument();
    }
  }

  private int placeOf(String name) {
    return names().indexOf(name);
  }

  private List<String> names() {
    List<String> names = new ArrayList<>();
    declared.forEach(index -> names.add(index.name()));
    return names;
  }

  private BlindrelayException unknown(String name) {
    return new BlindrelayException(
        ((isOfAllSpaces ? "The view of all spaces" : "This space")
                + " has no declared index called '"
                + name
                + "' on this device")
            + (declared.isEmpty() ? "" : ", only " + String.join(", ", names()))
            + ". Declare it first.");
  }

  private Encoder encode() {
    Encoder out = new Encoder();
    for (Index index : declared) {
      out.string(index.name()).string(index.kind().name()).varint(index.pointers().size());
      index.pointers().forEach(out::string);
    }
    return out;
  }

  private static byte[] key(Hash space) {
    return PrivateRow.INDEXES.key(space);
  }
}
