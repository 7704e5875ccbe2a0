package org.blindrelay.fleet.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/**
 * Builds one space's history with the client's own merge, cipher and bundle builder, but no stores.
 *
 * <p>The next author sees a burst, so its author must have synced: each burst is a bundle of its
 * own. The administrator's creations, which nobody sees until all are made, fill whole bundles.
 * There are no snapshots.
 */
public final class SpaceHistory {
  /** Receives bundles, each after those that it needs, and the shore edits last. */
  public interface Sink {
    void bundle(int author, boolean ashore, Bundle bundle);
  }

  /** A document, and the bundle with its last change: null while that is the open one. */
  private static final class Written {
    final Document state = new Document();
    final Topic topic;
    final DocumentKey key;
    @Nullable Hash source;

    Written(Topic topic, DocumentKey key) {
      this.topic = topic;
      this.key = key;
    }
  }

  private final SpaceKeys keys;
  private final int bundleLimit;
  private final Sink sink;
  private final ChangeCipher cipher;
  private final Map<Integer, Hash> lastBundles = new HashMap<>();

  private SpaceHistory(SpaceKeys keys, int bundleLimit, Sink sink) {
    this.bundleLimit = bundleLimit;
    this.keys = keys;
    this.sink = sink;
    this.cipher = new ChangeCipher(keys.nonces());
  }

  /** Runs on the caller's thread. Different spaces may be built at once. */
  public static void build(HistoryPlan plan, int space, SpaceKeys keys, Sink sink) {
    build(plan, space, keys, Integer.MAX_VALUE, sink);
  }

  /** The same, for authors who put at most so many changes in a bundle. */
  public static void build(
      HistoryPlan plan, int space, SpaceKeys keys, int bundleLimit, Sink sink) {
    SpaceHistory history = new SpaceHistory(keys, bundleLimit, sink);
    List<Written> documents = history.create(plan.fleet().documents(space));
    plan.replay(
        space,
        (author, document, ashore, edits) -> {
          Turn turn = history.new Turn(author, ashore);
          edits.forEach(
              edit -> turn.write(documents.get(document), tx -> DocumentEdits.apply(tx, edit)));
          turn.seal();
        });
  }

  private List<Written> create(int count) {
    List<Written> documents = new ArrayList<>();
    Turn turn = new Turn(Fleet.ADMINISTRATOR, false);
    for (int number = 0; number < count; number++) {
      String name = Names.document(number);
      Topic topic = keys.topic(name);
      Written document = new Written(topic, DocumentKey.of(keys.contentKey(), topic));
      turn.write(
          document,
          tx -> {
            tx.name(name);
            tx.put(DocumentEdits.blank());
          });
      documents.add(document);
    }
    turn.seal();
    return documents;
  }

  /** What one author writes between two syncs. */
  private final class Turn {
    private final int author;
    private final boolean ashore;
    private final List<Written> touched = new ArrayList<>();
    private BundleBuilder open;

    Turn(int author, boolean ashore) {
      this.author = author;
      this.ashore = ashore;
      this.open = new BundleBuilder(keys.context(author), lastBundles.get(author));
    }

    void write(Written document, Consumer<Transaction> edit) {
      Edit sealed =
          Edit.of(
              document.state.edit(edit),
              cipher,
              document.key,
              keys.context(author),
              document.topic);
      sealed.applyTo(document.state);
      for (Change change : sealed.changes()) {
        while (open.changeCount() >= bundleLimit
            || !open.add(change, sourcesOf(document), List.of())) {
          open = new BundleBuilder(keys.context(author), seal());
        }
        document.source = null;
        touched.add(document);
      }
    }

    Hash seal() {
      Bundle bundle = open.seal(keys.signer(author));
      touched.forEach(document -> document.source = bundle.id());
      touched.clear();
      lastBundles.put(author, bundle.id());
      sink.bundle(author, ashore, bundle);
      return bundle.id();
    }

    private List<Hash> sourcesOf(Written document) {
      return document.source == null ? List.of() : List.of(document.source);
    }
  }
}
