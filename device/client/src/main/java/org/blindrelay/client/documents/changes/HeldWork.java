package org.blindrelay.client.documents.changes;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;

/** What is held of one document. It reads no history unless a held bundle has changes to it. */
public final class HeldWork {
  private HeldWork() {}

  public static List<HeldEdits> of(DocumentSource source) {
    List<HeldEdits> held = new ArrayList<>();
    SealedTwice twice = new SealedTwice(source.shared, source.address.space());
    for (Hash bundle : candidates(source)) {
      Slice slice =
          source.isOfThisDocument(bundle)
              ? source.storedSlice(source.store().position(bundle), bundle)
              : source.isListed(bundle) ? source.slice(bundle) : null;
      if (slice == null) {
        continue;
      }
      int changes = (int) slice.changes().stream().filter(one -> !twice.includes(one)).count();
      if (changes > 0) {
        PublicKey author = slice.header().context().author();
        held.add(new HeldEdits(bundle, source.nameOf(author), author, changes));
      }
    }
    return held;
  }

  /** The held changes of the documents that came ahead, in bundles that the log lacks. */
  public static long countBesideLog(DocumentSource.Shared shared, Hash space) {
    SpaceStore log = shared.verifiedStore().store().space(space);
    return shared.following().ahead().documents(space).stream()
        .flatMap(document -> of(new DocumentSource(shared, new Address(space, document))).stream())
        .filter(held -> !log.holds(held.bundle()))
        .mapToLong(HeldEdits::changes)
        .sum();
  }

  /** Whatever is left of an erased document is held. */
  private static List<Hash> candidates(DocumentSource source) {
    if (!source.isErased()) {
      return source.heldBundles();
    }
    SpaceStore store = source.store();
    return store.positions(source.address.topic(), 0, Integer.MAX_VALUE).stream()
        .map(position -> store.entry(position).id())
        .collect(toList());
  }

  /** All there is to say of an erased document. */
  public static String ofErased(DocumentSource source) {
    long changes = source.shared.backlog().changes(source.address).size();
    changes += of(source).stream().mapToLong(HeldEdits::changes).sum();
    return "it was erased for good"
        + (changes == 0
            ? ""
            : ", and edits that the erasure had not seen (" + changes + ") are held for the next");
  }

  /** A line for the edits that are held, and one for those that may yet be. */
  public static List<String> warnings(DocumentSource source) {
    List<String> warnings = new ArrayList<>(ofHeld(source));
    Keyring keyring = source.shared.keyring();
    if (keyring.hasUnsettled(source.address.space())) {
      Set<String> authors = new TreeSet<>();
      source.visit(
          0,
          (bundle, slice) -> {
            if (slice != null
                && !source.isListed(bundle)
                && keyring.isUnsettled(bundle, slice.header())) {
              authors.add(source.nameOf(slice.header().context().author()));
            }
            return true;
          });
      if (!authors.isEmpty()) {
        warnings.add(
            ("it shows edits by " + String.join(", ", authors) + " that may have been made after")
                + " a removal or demotion; a full sync settles that, or else an admin of the space");
      }
    }
    return warnings;
  }

  private static List<String> ofHeld(DocumentSource source) {
    Set<String> authors = new TreeSet<>();
    long changes = 0;
    boolean mayBeCopies = false;
    for (HeldEdits edits : of(source)) {
      mayBeCopies |=
          source.shared.keyring().lacksOwnKeptWork(source.address.space(), edits.authorId());
      authors.add(edits.author());
      changes += edits.changes();
    }
    String what =
        changes + (changes == 1 ? " edit by " : " edits by ") + String.join(", ", authors);
    return changes == 0
        ? List.of()
        : List.of(
            (what + (changes == 1 ? " is" : " are") + " held and not shown")
                + (mayBeCopies
                    ? " here. This device lacks work of its own that its removal keeps, as after a restore, so the members may have the same edits in effect; have an administrator run 'space admit --all'"
                    : "; see 'space held', and have an administrator run 'space admit'"));
  }
}
