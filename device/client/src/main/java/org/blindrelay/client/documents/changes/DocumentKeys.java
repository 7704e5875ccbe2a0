package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/** One document's keys, by epoch, and the one place where its changes are decrypted. */
public final class DocumentKeys {
  private final ChangeCipher cipher;
  private final Function<Hash, @Nullable DocumentKey> lookUp;
  private final Function<ChangeContext, List<String>> missed;
  private final BooleanSupplier disputesMixes;
  private final Map<Hash, DocumentKey> known = new HashMap<>();

  public DocumentKeys(ChangeCipher cipher, Function<Hash, @Nullable DocumentKey> lookUp) {
    this(cipher, lookUp, context -> List.of(), () -> true);
  }

  /** {@code missed} gives the runs that an edit from before marks may have missed. */
  DocumentKeys(
      ChangeCipher cipher,
      Function<Hash, @Nullable DocumentKey> lookUp,
      Function<ChangeContext, List<String>> missed,
      BooleanSupplier disputesMixes) {
    this.disputesMixes = disputesMixes;
    this.missed = missed;
    this.cipher = cipher;
    this.lookUp = lookUp;
  }

  /** Null means that the key has not arrived, and its changes must wait. */
  public @Nullable DocumentKey key(Hash epoch) {
    return known.computeIfAbsent(epoch, lookUp);
  }

  /** Those of the changes whose keys have arrived. */
  public List<Change> decryptKnown(List<org.blindrelay.format.Change> changes, boolean held) {
    List<Change> decrypted = new ArrayList<>(changes.size());
    for (org.blindrelay.format.Change change : changes) {
      DocumentKey key = key(change.context().epoch());
      if (key != null) {
        decrypted.add(decrypt(key, change, held));
      }
    }
    if (!decrypted.isEmpty() && disputesMixes.getAsBoolean()) {
      decrypted.replaceAll(Change::disputingMixes);
    }
    return decrypted;
  }

  public boolean assumesMarks(Slice slice) {
    return slice.header().version() == FormatVersion.V0_1
        && !missed.apply(slice.header().context()).isEmpty();
  }

  /** Gives a bundle's decrypted changes the marks that its release did not write. */
  UnaryOperator<Change> marksOf(Slice slice) {
    return slice.header().version() == FormatVersion.V0_1
        ? marksOfEarlier(slice.header().context())
        : UnaryOperator.identity();
  }

  UnaryOperator<Change> marksOfEarlier(ChangeContext context) {
    List<String> runs = missed.apply(context);
    return runs.isEmpty() ? UnaryOperator.identity() : change -> SeenMark.assumed(change, runs);
  }

  /** A change that does not decrypt under its epoch's key joins the history, with no effect. */
  public Change decrypt(DocumentKey key, org.blindrelay.format.Change change, boolean held) {
    byte[] plaintext = cipher.decrypt(key, change);
    PublicKey author = change.context().author();
    if (plaintext == null) {
      return Change.unreadable(change.id(), author, change.dependencies());
    }
    return new Change(change.id(), author, change.dependencies(), plaintext, held);
  }
}
