package org.blindrelay.format;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes that one device released together in one space, under one signature. */
public final class Bundle implements Item {
  private final BundleHeader header;
  private final byte[] changeIds;
  private final List<Topic> documents;
  private final List<Topic> sampled;
  private final byte[] encoded;
  private final Hash id;
  final boolean signedHere;
  private final @Nullable Redaction redaction;
  private volatile @Nullable List<Change> changes;

  Bundle(
      BundleHeader header,
      byte[] changeIds,
      List<Topic> documents,
      List<Topic> sampled,
      byte[] encoded,
      Hash id,
      boolean signedHere) {
    if (encoded.length > MAX_BYTES || changeIds.length != header.changeCount() * Hash.BYTES) {
      throw new IllegalStateException("bundle " + id.brief() + " would not parse again");
    }
    this.header = header;
    this.changeIds = changeIds;
    this.documents = Collections.unmodifiableList(documents);
    this.sampled = Collections.unmodifiableList(sampled);
    this.encoded = encoded;
    this.id = id;
    this.signedHere = signedHere;
    this.redaction = null;
  }

  /** One that has lost some of its changes or parts. */
  Bundle(BundleHeader header, byte[] changeIds, byte[] encoded, Hash id, Redaction redaction) {
    Bundle rest = redaction.rest();
    this.header = header;
    this.changeIds = changeIds;
    this.documents = rest == null ? List.of() : rest.documents;
    this.sampled = rest == null ? List.of() : rest.sampled;
    this.encoded = encoded;
    this.id = id;
    this.signedHere = false;
    this.redaction = redaction;
    this.changes = redaction.remaining();
  }

  /** Reads one document's changes from a stored bundle, without hashing the others. */
  public static <T> T storedChanges(
      Hash space,
      byte[] encoded,
      Topic document,
      BiFunction<BundleHeader, List<Change>, T> result) {
    if (Redaction.marks(encoded)) {
      Bundle bundle = Redaction.decode(space, encoded);
      return result.apply(bundle.header, bundle.changesOf(document));
    }
    BundleParser parser = new BundleParser(space, encoded, null);
    return result.apply(parser.header, parser.changesOf(document));
  }

  /** Whether a stored item is a bundle, without parsing it. */
  public static boolean isBundle(byte[] encoded) {
    return encoded.length > 0
        && (FormatVersion.ofBundleKind(encoded[0]) != null || Redaction.marks(encoded));
  }

  public BundleHeader header() {
    return header;
  }

  public ChangeContext context() {
    return header.context();
  }

  /** The changes that are not erased, made at the first call. Storing and relaying need none. */
  public List<Change> changes() {
    List<Change> made = changes;
    if (made == null) {
      made = new BundleParser(space(), encoded, changeIds).changes();
      changes = made;
    }
    return made;
  }

  /** Makes one document's changes, in a pass over the whole bundle. */
  public List<Change> changesOf(Topic document) {
    if (redaction != null) {
      Bundle rest = redaction.rest();
      return rest == null ? List.of() : rest.changesOf(document);
    }
    return new BundleParser(space(), encoded, changeIds).changesOf(document);
  }

  /** The document of each change whose id starts with a zero byte: one in 256, by chance. */
  public List<Topic> sampledDocuments() {
    return sampled;
  }

  /** Each change with the proof that lets it be verified alone, in order. */
  public List<SignedChange> signedChanges() {
    byte[] signature = Verifier.signatureOf(encoded);
    List<List<Hash>> paths = MerkleTree.paths(changeIds);
    List<SignedChange> signed = new ArrayList<>();
    for (int i = 0; i < changeCount(); i++) {
      if (!isErased(i)) {
        Change change = changes().get(signed.size());
        signed.add(new SignedChange(change, header, i, paths.get(i), signature));
      }
    }
    return signed;
  }

  boolean isErased(int place) {
    return redaction != null && redaction.changes().containsKey(place);
  }

  List<Redaction.Leaf> leaves() {
    return redaction != null
        ? redaction.leaves()
        : changes().stream().map(Redaction::leafOf).collect(toList());
  }

  /** How an erasure names the changes to some documents. It is the same once they are erased. */
  public Hash digestOf(Set<Topic> erased) {
    return cite(erased).digest();
  }

  /** The ids behind that digest. */
  public Citation cite(Set<Topic> erased) {
    return new Citation(
        id, leaves().stream().filter(leaf -> erased.contains(leaf.document())).collect(toList()));
  }

  /** Its proof for the changes that it has lost because an erasure lists another bundle. */
  public List<Citation> citations() {
    return redaction == null ? List.of() : Collections.unmodifiableList(redaction.citations());
  }

  /** Whether each erased change is of one of these documents, or in one of its citations. */
  public boolean hasLostOnly(Set<Topic> erased) {
    Set<Redaction.Leaf> cited = new HashSet<>();
    citations().forEach(each -> cited.addAll(each.leaves));
    return redaction == null
        || redaction.changes().values().stream()
            .allMatch(leaf -> erased.contains(leaf.document()) || cited.contains(leaf));
  }

  /** The documents of which it has only the ids of some changes. */
  public Set<Topic> erasedDocuments() {
    return redaction == null
        ? Set.of()
        : redaction.changes().values().stream().map(Redaction.Leaf::document).collect(toSet());
  }

  /** The parts that its header names, and that it no longer has. */
  public List<Hash> erasedParts() {
    return redaction == null ? List.of() : redaction.parts();
  }

  /**
   * The same bundle without the changes to some documents, and without some parts. Throws {@link
   * FormatException} if the ids of those changes would not fit in an item.
   */
  public Bundle without(Collection<Hash> erasures, Set<Topic> erased, Collection<Hash> parts) {
    return redacted(erasures, citations(), leaf -> erased.contains(leaf.document()), parts);
  }

  /** The same, without the changes that an erasure lists in another bundle. */
  public Bundle without(Hash erasure, Citation citation) {
    List<Citation> all = new ArrayList<>(citations());
    all.add(citation);
    return redacted(List.of(erasure), all, new HashSet<>(citation.leaves)::contains, List.of());
  }

  private Bundle redacted(
      Collection<Hash> erasures,
      List<Citation> citations,
      Predicate<Redaction.Leaf> goes,
      Collection<Hash> parts) {
    return (Bundle)
        Item.parseStored(space(), Redaction.encode(this, erasures, citations, goes, parts));
  }

  @Override
  public List<Hash> erasures() {
    return redaction == null ? List.of() : redaction.erasures();
  }

  @Override
  public boolean isContent() {
    return true;
  }

  @Override
  public Hash space() {
    return context().space();
  }

  @Override
  public Hash id() {
    return id;
  }

  @Override
  public byte[] encoded() {
    return encoded;
  }

  @Override
  public List<Hash> needs() {
    return header.needs();
  }

  @Override
  public List<Hash> parts() {
    if (redaction == null) {
      return header.parts();
    }
    List<Hash> left = new ArrayList<>(header.parts());
    left.removeAll(new HashSet<>(redaction.parts()));
    return left;
  }

  @Override
  public List<Topic> topics() {
    return documents;
  }

  @Override
  public int changeCount() {
    return header.changeCount();
  }
}
