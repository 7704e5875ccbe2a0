package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.client.Review;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.ReviewNotes;
import org.blindrelay.client.documents.changes.ReviewNotes.Text;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.crdt.Timestamp;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/** The public handle. */
final class StoredReview implements Review {
  /** So many ids fit in a change beside a seal. */
  private static final int MAX_ANSWERED = 1000;

  private static final int MAX_POINTER_CHARACTERS = 1000;

  private final StoredDocument document;
  private final Documents documents;
  private final SyncHost host;
  private final Hash space;

  StoredReview(StoredDocument document, Documents documents, SyncHost host, Hash space) {
    this.document = document;
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  @Override
  public Summary read() {
    return documents.locked(
        host,
        () -> {
          ReviewNotes notes;
          try {
            notes = notes();
          } catch (StoredPast.Unavailable e) {
            return new Summary(State.UNKNOWN, List.of());
          }
          return new Summary(
              notes.state(), notes.all().stream().map(this::describe).collect(toList()));
        });
  }

  private ReviewNotes notes() {
    StoredPast past = document.past();
    return document.viewWhole(merged -> new ReviewNotes(merged, past.marked(), past::seals));
  }

  private Note describe(ReviewNotes.Entry entry) {
    Text text = entry.text();
    Keyring keyring = documents.shared.keyring();
    return new Note(
        entry.change(),
        text.kind(),
        text.row() == null ? text.place() : presentPlace(text.place(), text.row()),
        text.words(),
        keyring.deviceName(space, entry.author()),
        keyring.personOf(space, entry.author()),
        Instant.ofEpochSecond(60 * text.minutes()));
  }

  /** Rows shift as others come and go. */
  private String presentPlace(String place, JsonElement row) {
    List<String> steps = Pointer.tokens(place);
    String list = "";
    for (int step = 0; step < steps.size(); step++) {
      String at = list;
      if (Pointer.index(steps.get(step)) >= 0
          && document.viewWhole(merged -> merged.get(at)).orElse(null) instanceof JsonArray rows) {
        for (int i = 0; i < rows.size(); i++) {
          if (rows.get(i) instanceof JsonObject cells && row.equals(cells.get("id"))) {
            return list + "/" + i + place.substring(Pointer.child(list, steps.get(step)).length());
          }
        }
        return list;
      }
      list = Pointer.child(list, steps.get(step));
    }
    return place;
  }

  /** The id of the first row on the way to a place. Throws if it names a row that is not there. */
  private static @Nullable JsonElement rowOn(String pointer, JsonObject value) {
    JsonElement found = value;
    for (String step : Pointer.tokens(pointer)) {
      if (found instanceof JsonArray rows) {
        int index = Pointer.index(step);
        FormatException.check(index >= 0 && index < rows.size(), "there is no row at " + pointer);
        return rows.get(index) instanceof JsonObject cells
                && cells.get("id") instanceof JsonPrimitive id
            ? id
            : null;
      }
      found = found instanceof JsonObject object ? object.get(step) : null;
    }
    return null;
  }

  @Override
  public Hash comment(List<Hash> seen, String pointer, String text) {
    FormatException.check(!text.trim().isEmpty(), "a comment needs a text");
    FormatException.check(
        pointer.length() <= MAX_POINTER_CHARACTERS,
        "a comment's pointer may have 1,000 characters");
    return add(Kind.COMMENT, seen, pointer, text);
  }

  @Override
  public Hash submit(List<Hash> seen, String remark) {
    return add(Kind.SUBMIT, seen, "", remark);
  }

  @Override
  public Hash sendBack(List<Hash> seen, String remark) {
    if (!document.signOffs().maySign()) {
      throw new BlindrelayException("only an admin or an approver can return a report");
    }
    return add(Kind.RETURN, seen, "", remark);
  }

  private Hash add(Kind kind, List<Hash> seen, String pointer, String given) {
    String words = given.trim();
    FormatException.check(
        words.length() <= MAX_TEXT_CHARACTERS,
        "a note may have " + MAX_TEXT_CHARACTERS + " characters");
    FormatException.check(!seen.isEmpty(), "a note needs the heads of the version that was read");
    return documents.locked(
        host,
        () -> {
          host.levelIn(space).require(FormatFeature.REVIEW_NOTE);
          DocumentSource source = document.withHistory();
          document.value(); // It throws if the report is deleted.
          JsonElement row = rowOn(pointer, document.readAt(seen));
          Set<Hash> past = History.of(source).pastOf(new VersionNames(source).read(seen).heads());
          ReviewNotes notes = notes();
          for (ReviewNotes.Entry each : notes.all()) {
            Text text = each.text();
            if (!past.contains(each.change())
                && each.author().equals(host.signer().publicKey())
                && text.kind() == kind
                && text.place().equals(pointer)
                && text.words().equals(words)) {
              return each.change();
            }
          }
          String text = textOf(kind, pointer, row, words, notes, past::contains);
          return documents.committer.commitAs(
              Role.WRITER, source.address, edit -> TextMark.REVIEW.add(edit, text));
        });
  }

  /** Whether a sign-off would end anything. Needs the lock. */
  boolean isOpen() {
    return notes().state() != State.NONE;
  }

  /** What a sign-off of the present version adds to its change. Needs the lock. */
  Consumer<Transaction> closing() {
    ReviewNotes notes = notes();
    if (notes.all().isEmpty()) {
      return edit -> {};
    }
    String text = textOf(Kind.CLOSE, "", null, "", notes, any -> true);
    return edit -> TextMark.REVIEW.add(edit, text);
  }

  /** It lists those that others have answered too, since their answers may yet be held. */
  private String textOf(
      Kind kind,
      String place,
      @Nullable JsonElement row,
      String words,
      ReviewNotes notes,
      Predicate<Hash> isSeen) {
    Set<Kind> answerable =
        switch (kind) {
          case SUBMIT -> Set.of(Kind.RETURN);
          case CLOSE -> Set.of(Kind.RETURN, Kind.SUBMIT);
          case COMMENT, RETURN -> Set.of();
        };
    List<Hash> answers =
        notes.all().stream()
            .filter(each -> answerable.contains(each.text().kind()) && isSeen.test(each.change()))
            .map(ReviewNotes.Entry::change)
            .collect(toList());
    long minutes =
        Timestamp.minutesOf(Objects.requireNonNullElse(documents.clock.now(), Instant.EPOCH));
    return new Text(
            kind,
            notes.nextNumber(),
            minutes,
            place,
            row,
            words,
            Chunks.last(answers, MAX_ANSWERED))
        .encode();
  }
}
