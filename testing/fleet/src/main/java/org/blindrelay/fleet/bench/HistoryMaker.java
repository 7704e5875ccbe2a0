package org.blindrelay.fleet.bench;

import static org.blindrelay.fleet.bench.HistoryCase.NAME;

import com.google.gson.JsonObject;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.fleet.bench.HistoryCase.Stored;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/**
 * Writes the documents of {@code bench history}: real encrypted changes, in the bundles that their
 * authors would have signed. A writer must release its work before another can follow it, so where
 * writers take turns nearly every change is a bundle of its own.
 */
final class HistoryMaker {
  private static final int WRITERS = 20;
  private static final int FIELDS = 500;
  private static final int VALUE_CHARACTERS = 20;

  /** How many changes the history has, and how many more fork from it half way. */
  record Size(int changes, int late) {}

  private record Step(int writer, Consumer<Transaction> edit) {}

  private final SecureRandom random = new SecureRandom();
  private final ContentKey key = ContentKey.generate(random);
  private final Topic topic = key.blind(NAME);
  private final DocumentKey documentKey = DocumentKey.of(key, topic);
  private final ChangeCipher cipher = new ChangeCipher(random);
  private final Map<Integer, Signer> signers = new HashMap<>();

  /** Stands for the space, the grant and the epoch, whose records play no part here. */
  private final Hash space = key.commitment();

  private HistoryMaker() {}

  static HistoryCase fields(Size size) {
    Random draws = new Random(42);
    JsonObject expected = new JsonObject();
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < size.changes + size.late; i++) {
      int writer = i < size.changes ? draws.nextInt(WRITERS) : WRITERS;
      String field = "field" + Integer.toString(1000 + draws.nextInt(FIELDS)).substring(1);
      byte[] bytes = new byte[VALUE_CHARACTERS * 3 / 4];
      draws.nextBytes(bytes);
      String value = Base64.getEncoder().encodeToString(bytes);
      steps.add(new Step(writer, edit -> edit.set("/" + field, value)));
      if (i < size.changes) {
        expected.addProperty(field, value);
      }
    }
    return new HistoryMaker()
        .make(steps.subList(0, size.changes), steps.subList(size.changes, steps.size()), expected);
  }

  static HistoryCase text(Size size, Trace trace) {
    List<Trace.Patch> patches =
        trace.txns().stream().flatMap(txn -> txn.edits().stream()).limit(size.changes).toList();
    if (patches.size() < size.changes || trace.txns().get(0).parents() != null) {
      throw new BlindrelayException(
          "the trace must be sequential, with at least "
              + size.changes
              + " edits; try traces/automerge-paper.json.gz");
    }
    StringBuilder text = new StringBuilder();
    for (Trace.Patch patch : patches) {
      int at = text.offsetByCodePoints(0, patch.at());
      text.replace(at, text.offsetByCodePoints(at, patch.delete()), patch.insert());
    }
    JsonObject expected = new JsonObject();
    expected.addProperty("text", text.toString());
    List<Step> steps = new ArrayList<>(typing(0, patches));
    Consumer<Transaction> create = edit -> edit.set("/text", "");
    steps.set(0, new Step(0, create.andThen(steps.get(0).edit)));
    List<Trace.Patch> late = patches.subList(size.changes / 2, size.changes / 2 + size.late);
    return new HistoryMaker().make(steps, typing(WRITERS, late), expected);
  }

  private static List<Step> typing(int writer, List<Trace.Patch> patches) {
    return patches.stream()
        .map(p -> new Step(writer, edit -> edit.splice("/text", p.at(), p.delete(), p.insert())))
        .toList();
  }

  private HistoryCase make(List<Step> steps, List<Step> lateSteps, JsonObject expected) {
    Branch main = new Branch(new Document(), null);
    List<Stored> history = main.write(steps.subList(0, steps.size() / 2));
    Branch fork = new Branch(replay(history).merged(), main.last);
    List<Stored> late = fork.write(lateSteps);
    List<Stored> secondHalf = main.write(steps.subList(steps.size() / 2, steps.size()));
    history.addAll(secondHalf);
    // The merge is checked against the other order of arrival, with no snapshot.
    String merged =
        Json.print(HistoryCase.replay(fork.document, space, key, secondHalf).merged().value());

    Replay whole = replay(history);
    List<Stored> parts = new ArrayList<>();
    Statement snapshot =
        SnapshotBody.write(
                whole,
                whole.merged().snapshot(),
                new SnapshotBody.Setting(topic, space, key, new byte[0]),
                part -> parts.add(new Stored(part.id(), part.encoded())))
            .sign(context(0), signer(0), Hash.ZERO);
    Stored header = new Stored(snapshot.id(), snapshot.encoded());
    return new HistoryCase(space, key, history, late, header, parts, Json.print(expected), merged);
  }

  private Replay replay(List<Stored> bundles) {
    return HistoryCase.replay(new Document(), space, key, bundles);
  }

  private Signer signer(int writer) {
    return signers.computeIfAbsent(writer, unused -> Signer.generate(random));
  }

  private ChangeContext context(int writer) {
    return ChangeContext.of(space, signer(writer).publicKey(), space, space);
  }

  /** A line of changes, each following the one before. */
  private final class Branch {
    private final Document document;
    private final Map<Integer, Hash> previous = new HashMap<>();
    private @Nullable Hash last;

    Branch(Document document, @Nullable Hash last) {
      this.document = document;
      this.last = last;
    }

    List<Stored> write(List<Step> steps) {
      List<Stored> bundles = new ArrayList<>();
      BundleBuilder open = null;
      int writer = 0;
      for (Step step : steps) {
        Consumer<Transaction> name = transaction -> transaction.name(NAME);
        ChangeContext context = context(step.writer);
        Edit edit =
            Edit.of(document.edit(name.andThen(step.edit)), cipher, documentKey, context, topic);
        edit.applyTo(document);
        Change change = edit.changes().get(0);
        if (open == null || !open.add(change, List.of(), List.of())) {
          seal(open, writer, bundles);
          writer = step.writer;
          open = new BundleBuilder(context, previous.get(writer));
          open.add(change, last == null ? List.of() : List.of(last), List.of());
        }
      }
      seal(open, writer, bundles);
      return bundles;
    }

    private void seal(@Nullable BundleBuilder open, int writer, List<Stored> bundles) {
      if (open != null) {
        Bundle bundle = open.seal(signer(writer));
        bundles.add(new Stored(bundle.id(), bundle.encoded()));
        previous.put(writer, bundle.id());
        last = bundle.id();
      }
    }
  }
}
