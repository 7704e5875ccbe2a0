package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;

/** A list item that someone edited while another saved it with a {@link GuessMark}. */
final class GuessedRow {
  private static final int MAX_VERSIONS = 16;

  private final BlindEdits blind;
  private final History history;

  GuessedRow(BlindEdits blind, History history) {
    this.blind = blind;
    this.history = history;
  }

  /**
   * The item as each of them had it, by their changes. None if one of those is what shows, and so
   * is each that was chosen.
   */
  Map<Integer, JsonElement> versions(Path item, JsonElement shown, List<Step> steps) {
    Map<Integer, JsonElement> versions = new LinkedHashMap<>();
    Set<List<Step>> known = new HashSet<>();
    for (int side : sides(item, steps)) {
      List<Step> own = Step.holding(steps, step -> areApart(side, step.node()));
      JsonElement version = known.add(own) ? Removed.valueAfter(item, own, history) : null;
      if (version != null) {
        versions.put(side, version);
      }
      if (known.size() == MAX_VERSIONS) {
        break;
      }
    }
    Map<Integer, JsonElement> overruled = new HashMap<>(versions);
    overruled.values().removeIf(version -> Json.equal(version, shown));
    boolean dropsChoice =
        steps.stream()
            .filter(step -> GuessMark.isChoiceAt(step.operation(), item.length))
            .anyMatch(choice -> overruled.containsKey(choice.node()));
    return dropsChoice || overruled.size() == versions.size() ? versions : Map.of();
  }

  /** The guesses and edits that crossed, unless someone who had both has settled that. */
  private Set<Integer> sides(Path item, List<Step> steps) {
    Set<Integer> guesses = new HashSet<>();
    Set<Integer> edits = new HashSet<>();
    List<Integer> overwrites = new ArrayList<>();
    for (Step step : steps) {
      Operation operation = step.operation();
      if (!step.held() && operation.path().length >= item.length) {
        edits.add(step.node());
        if (GuessMark.isAt(operation, item.length)) {
          guesses.add(step.node());
        }
        if (GuessMark.settles(operation, item.length)) {
          overwrites.add(step.node());
        }
      }
    }
    Set<Integer> sides = new TreeSet<>(history::compare);
    for (int guess : guesses) {
      for (int edit : edits) {
        if (areApart(guess, edit)
            && overwrites.stream().noneMatch(set -> had(set, guess) && had(set, edit))) {
          sides.addAll(List.of(guess, edit));
        }
      }
    }
    return sides;
  }

  private boolean areApart(int one, int other) {
    return !had(one, other) && !had(other, one);
  }

  private boolean had(int edit, int change) {
    return blind.had(edit, change, history);
  }
}
