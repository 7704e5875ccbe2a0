package org.blindrelay.client.auth.quarantine;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Relocations;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * What a space's records say of one decision about a device. It is the same wherever the items are.
 *
 * <p>With the replicas' word, all that they do not name is late. With only members' words, all that
 * none of them names may be. With neither, nothing is. A word holds nothing where some item that it
 * names is missing, since saved work before that one could not be told from the rest. What receipts
 * prove is never late, and they hold nothing.
 */
public final class Attestation implements Verdict {
  /** Whose word a record has. */
  enum Source {
    REPLICAS,
    /** The same, in a cluster that has come back from backups. */
    RESTORED_REPLICAS,
    RECEIPTS,
    /** Receipts that do not check out here, and so name nothing. */
    UNCHECKED,
    MEMBER,
    /** A writer of 0.3.0, for work that was saved in time and that a restore has made look late. */
    WRITER;

    boolean isReplicas() {
      return this == REPLICAS || this == RESTORED_REPLICAS;
    }
  }

  /**
   * One record that counts.
   *
   * @param version the epoch in which the replicas gave their word, or the generation of receipts
   * @param records the heads that it names, as far as they are here
   * @param missing what it names, and is not here or cannot be traced
   */
  record Word(
      AccessRecord record, Source source, long version, List<Hash> records, List<Hash> missing) {}

  private final SpaceAccess access;
  private final KeptMarks kept;
  private final Hash decision;
  private final List<Word> words;
  private final boolean dated;
  private final boolean witnessed;
  private final boolean restored;

  Attestation(
      SpaceAccess access, KeptMarks kept, Hash decision, List<Word> words, Relocations moves) {
    this.access = access;
    this.kept = kept;
    this.decision = decision;
    this.words = new ArrayList<>(words);
    dated = words.stream().anyMatch(word -> word.source.isReplicas() && word.missing.isEmpty());
    witnessed =
        words.stream().anyMatch(word -> word.source == Source.MEMBER && word.missing.isEmpty());
    restored = words.stream().anyMatch(word -> word.source == Source.RESTORED_REPLICAS);
    this.words.removeIf(word -> dated && word.source == Source.MEMBER);
    this.words.removeIf(word -> word.source == Source.RECEIPTS && forgetsDecision(word, words));
    this.words.removeIf(
        word ->
            word.source == Source.RECEIPTS
                && moves.hasEndedWordOf(Era.numberOf(word.version))
                && !isDatedBy(Era.numberOf(word.version), words));
  }

  /**
   * Whether the cluster of that era is known to have had the decision. One that was left without it
   * goes on signing in ignorance, for as long as it runs.
   */
  public boolean isDatedBy(long era) {
    return isDatedBy(era, words);
  }

  private static boolean isDatedBy(long era, List<Word> words) {
    return words.stream()
        .anyMatch(word -> word.source.isReplicas() && Era.numberOf(word.version) <= era);
  }

  /** Whether receipts were signed after a restore, in ignorance of a decision from before it. */
  private static boolean forgetsDecision(Word receipts, List<Word> words) {
    return words.stream()
        .anyMatch(word -> word.source.isReplicas() && word.version < receipts.version);
  }

  @Override
  public boolean isLate(Hash item) {
    return dated && !isSeen(item) && !proves(item, restored);
  }

  @Override
  public boolean mayBeLate(Hash item) {
    return dated
        ? isLate(item)
        : witnessed && !isSeen(item) && words.stream().noneMatch(word -> names(word, item));
  }

  /** Whether the replicas had it in time, or else, after a restore, a writer said that they had. */
  public boolean proves(Hash item, boolean afterRestore) {
    return words.stream()
        .filter(word -> word.source != Source.MEMBER)
        .filter(word -> afterRestore || word.source != Source.WRITER)
        .anyMatch(word -> names(word, item));
  }

  /** The same after a restore, but not by receipts that are newer than that. */
  public boolean provesBefore(long generation, Hash item) {
    return words.stream()
        .filter(word -> word.source != Source.MEMBER)
        .filter(word -> word.source != Source.RECEIPTS || word.version < generation)
        .anyMatch(word -> names(word, item));
  }

  /** A witness accepts the grants before its own, or a newcomer's word would hold all the work. */
  boolean doubtsGrant(Hash grant) {
    return mayBeLate(grant)
        && words.stream()
            .filter(word -> word.source != Source.RECEIPTS && word.source != Source.UNCHECKED)
            .noneMatch(word -> access.follows(word.record.id(), grant));
  }

  /** The writers of 0.3.0 who have said that a bundle was saved before a restore. */
  Stream<PublicKey> writersFor(Hash bundle) {
    return words.stream()
        .filter(word -> word.source == Source.WRITER && names(word, bundle))
        .map(word -> word.record.author());
  }

  private boolean isSeen(Hash item) {
    return access.has(item) && access.has(decision) && access.follows(decision, item);
  }

  private boolean names(Word word, Hash item) {
    if (word.source == Source.UNCHECKED) {
      return false;
    }
    return access.has(item)
        ? word.records.stream().anyMatch(head -> access.follows(head, item))
        : kept.keeps(access.space(), word.record.id(), item);
  }

  public boolean isDated() {
    return dated;
  }

  /** Whether anything that it does not name is held. */
  public boolean isInForce() {
    return dated || witnessed;
  }

  public boolean hasMembersWord() {
    return words.stream().anyMatch(word -> word.source == Source.MEMBER);
  }

  /** Whether a record has the replicas' word, though it may name what is not here. */
  public boolean hasProof() {
    return words.stream().anyMatch(word -> word.source.isReplicas());
  }

  public boolean hasProofBy(PublicKey author) {
    return words.stream()
        .anyMatch(word -> word.source.isReplicas() && word.record.author().equals(author));
  }

  /** The records that count. */
  Set<Hash> ids() {
    Set<Hash> ids = new TreeSet<>();
    words.forEach(word -> ids.add(word.record.id()));
    return ids;
  }

  /** What they name, and has yet to come. */
  Set<Hash> missing() {
    Set<Hash> missing = new TreeSet<>();
    words.forEach(word -> missing.addAll(word.missing));
    return missing;
  }
}
