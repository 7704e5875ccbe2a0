package org.blindrelay.cli;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Revision;
import org.blindrelay.client.RevisionValues;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Revisions and differences as commands print them. */
final class HistoryText {
  static final String WHOSE_WORD =
      "\"Written\" is the author's word, and \"stored by\" the servers'. Neither decides anything.";

  private static final String DISPUTED = "  (disputed, and may be a mix that nobody wrote)";
  private static final Gson GSON = Report.gson();

  private HistoryText() {}

  static String describe(Revision revision) {
    return (revision.id().brief()
            + "  "
            + revision.author()
            + (revision.person() == null ? "" : " (" + revision.person() + ")")
            + "  "
            + revision.summary())
        + (revision.held() ? "  (held)" : "")
        + (revision.writtenAt() == null
            ? ""
            : "  written " + revision.writtenAt() + " (author's clock)")
        + (revision.storedBy() == null
            ? ""
            : "  stored by " + revision.storedBy() + " (servers' clocks)");
  }

  static String describe(Difference difference) {
    return printable(difference.pointer())
        + (": " + text(difference.before()) + " -> " + text(difference.after()));
  }

  static void add(Listing listing, RevisionValues change) {
    JsonObject item = GSON.toJsonTree(change.revision()).getAsJsonObject();
    item.add("values", GSON.toJsonTree(change.values()));
    Set<String> disputed = Set.copyOf(change.disputed());
    if (!disputed.isEmpty()) {
      item.add("disputed", GSON.toJsonTree(change.disputed()));
    }
    listing.add(
        item,
        () ->
            change.values().stream()
                .map(
                    each ->
                        "\n    "
                            + describe(each)
                            + (disputed.contains(each.pointer()) ? DISPUTED : ""))
                .collect(Collectors.joining("", describe(change.revision()), "")));
  }

  /** Text from another device, with nothing that a terminal would obey. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static String text(@Nullable JsonElement value) {
    return value == null ? "(nothing)" : printable(Json.print(value));
  }
}
