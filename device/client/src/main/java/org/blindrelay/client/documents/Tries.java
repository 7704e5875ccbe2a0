package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.graph.History;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether another try of a write was made. A write with an id is known by that alone. One
 * without is taken for an equal one of the same version only if it is sent as a repeat.
 */
final class Tries {
  /** An edit that is known by what was asked, since what it does depends on what is held. */
  record Asked(Hash request, Consumer<Transaction> edit) implements Consumer<Transaction> {
    @Override
    public void accept(Transaction transaction) {
      edit.accept(transaction);
    }
  }

  private Tries() {}

  /**
   * The change that another try made, or null. Throws if it cannot tell.
   *
   * @param later the changes that may follow the draft's version, held or not
   */
  static @Nullable Hash made(Draft draft, PublicKey self, List<Change> later) {
    Change ours = lastOf(draft, self);
    List<Hash> heads = new ArrayList<>(ours.dependencies());
    heads.remove(Hash.ZERO); // Each try joins very many heads by changes of its own.
    for (Change other : later) {
      if (other.author().equals(self)
          && other.dependencies().size() == ours.dependencies().size()
          && other.dependencies().containsAll(heads)
          && isSameWrite(ours, other)) {
        return other.id();
      }
    }
    return null;
  }

  /**
   * Whether the merge would take a new write for the twin of one that has its id, but was made in
   * another version. That is right only if the two versions differ by a write that was made twice.
   *
   * @param version the one that the draft edits
   * @param later as for {@link #made}
   */
  static boolean passesForAnother(
      Draft draft, PublicKey self, Document version, List<Change> later, LoadedDocument present) {
    Change ours = lastOf(draft, self);
    String tag = WriteMark.read(ours);
    History all = present.replay().merged().history;
    List<Hash> rivalHeads =
        later.stream()
            .filter(
                other ->
                    other.author().equals(self)
                        && Objects.equals(tag, WriteMark.read(other))
                        && WriteMark.doTheSame(ours, other)
                        && all.depthOf(other.dependencies()) == all.depthOf(draft.heads()))
            .flatMap(rival -> rival.dependencies().stream())
            .collect(Collectors.toList());
    return !rivalHeads.isEmpty()
        && !differByTwoTries(version, rivalHeads, self, new StoredPast(present.source, false));
  }

  private static boolean differByTwoTries(
      Document version, List<Hash> rivalHeads, PublicKey self, Past past) {
    Map<Hash, Change> outside = new HashMap<>();
    past.forEach(
        change -> {
          if (!version.contains(change.id())) {
            outside.put(change.id(), change);
          }
        });
    Map<List<Hash>, List<Change>> onlyRivals = new HashMap<>();
    for (Deque<Hash> left = new ArrayDeque<>(rivalHeads); !left.isEmpty(); ) {
      Change change = outside.remove(left.pop());
      if (change != null) {
        left.addAll(change.dependencies());
        onlyRivals.computeIfAbsent(change.dependencies(), unused -> new ArrayList<>()).add(change);
      }
    }
    List<Change> tries = new ArrayList<>();
    past.forEach(
        change -> {
          if (change.author().equals(self)
              && version.contains(change.id())
              && onlyRivals.getOrDefault(change.dependencies(), List.of()).stream()
                  .anyMatch(other -> areTwoTries(change, other))) {
            tries.add(change);
          }
        });
    return !tries.isEmpty();
  }

  /**
   * Takes two changes of one version. Ids tell, or else that one is a repeat of what the other
   * does.
   */
  private static boolean areTwoTries(Change one, Change other) {
    String tag = WriteMark.read(one);
    String otherTag = WriteMark.read(other);
    boolean hasId = WriteMark.isId(tag) || WriteMark.isId(otherTag);
    return one.author().equals(other.author())
        && (hasId
            ? Objects.equals(tag, otherTag)
            : (tag != null || otherTag != null) && WriteMark.doTheSame(one, other));
  }

  private static Change lastOf(Draft draft, PublicKey self) {
    List<Change> sealed = draft.seal(self, (dependencies, plaintext) -> Hash.ZERO);
    return sealed.get(sealed.size() - 1);
  }

  /**
   * Throws unless the draft does what that change did. It is of a version in which other edits may
   * be held, so a difference does not prove that it is another write.
   */
  static void requireSame(Change earlier, Supplier<Draft> draft) {
    String doubt =
        "an edit with that id was made, and this device cannot tell whether it was this one; read"
            + " the document, and if this edit is still needed, send it with a new id";
    boolean isSame;
    try {
      isSame = WriteMark.doTheSame(lastOf(draft.get(), earlier.author()), earlier);
    } catch (BlindrelayException e) {
      throw new BlindrelayException(doubt, e);
    }
    if (!isSame) {
      throw new BlindrelayException(doubt);
    }
  }

  /** The change that this device made after these heads under such a tag, held or not. */
  static Optional<Change> find(
      Past past, PublicKey self, Set<Hash> heads, Predicate<@Nullable String> isTag) {
    List<Change> found = new ArrayList<>();
    past.forEach(
        change -> {
          if (change.author().equals(self)
              && change.dependencies().containsAll(heads)
              && isTag.test(WriteMark.read(change))) {
            found.add(change);
          }
        });
    return found.stream().findFirst();
  }

  /**
   * Makes a write that names no version, unless this very request has made it. The change's mark
   * says so. So does a row, which outlasts a salvage of the change, and is all that 0.4.0 kept.
   *
   * @param write takes the step that marks its last change
   */
  static Hash once(
      DocumentSource source,
      PublicKey self,
      Encoder request,
      Function<Consumer<Transaction>, Hash> write) {
    Engine engine = source.shared.verifiedStore().store().engine();
    byte[] key = source.address.begin(PrivateRow.REQUEST).id(request.hash()).toBytes();
    byte[] made = engine.get(PRIVATE, key);
    if (made != null) {
      return requireInHistory(source, Hash.fromBytes(made));
    }
    String tag = WriteMark.tagOf(request.hash().toString());
    Optional<Change> marked = find(new StoredPast(source, false), self, Set.of(), tag::equals);
    if (marked.isPresent()) {
      return marked.get().id();
    }
    Hash change = write.apply(edit -> WriteMark.add(edit, tag));
    engine.write(new Batch().put(PRIVATE, key, change.toBytes()));
    return change;
  }

  private static Hash requireInHistory(DocumentSource source, Hash made) {
    Set<Hash> missing = new HashSet<>(Set.of(made));
    new StoredPast(source, false).forEach(change -> missing.remove(change.id()));
    if (!missing.isEmpty()) {
      throw new BlindrelayException(
          "a salvage has given up the change that this request made; check the document, and if"
              + " it is still needed, send it with a new id");
    }
    return made;
  }

  private static boolean isSameWrite(Change ours, Change other) {
    String tag = WriteMark.read(ours);
    String otherTag = WriteMark.read(other);
    if (WriteMark.REPEAT.equals(tag)) {
      return (otherTag == null || otherTag.equals(tag)) && WriteMark.doTheSame(ours, other);
    }
    if (tag == null) {
      if (WriteMark.REPEAT.equals(otherTag) && WriteMark.doTheSame(ours, other)) {
        throw new BlindrelayException(
            "a repeat has made this edit of this version already, so it was not made again; if it"
                + " is another write, give it an id");
      }
      return false;
    }
    boolean hasOurId = WriteMark.haveOneId(tag, otherTag);
    if (hasOurId && !WriteMark.doTheSame(ours, other)) {
      throw new BlindrelayException(
          "another edit of this version had that id, so this one was not made; give each write an"
              + " id of its own");
    }
    return hasOurId;
  }
}
