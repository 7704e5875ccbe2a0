package org.blindrelay.fleet.workload;

import java.util.List;
import org.blindrelay.fleet.workload.Edit.Kind;

/**
 * Draws bursts and edits from one stream. An edit takes two calls, since what it draws depends on
 * the length of the text or list that its kind names.
 */
public final class EditStream {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int FIELDS = 50;
  private static final double INSERT_CHANCE = 0.8;
  private static final int MAX_ADDITION = 10;

  /** Consecutive edits to one of a space's original documents. */
  public record Burst(int space, int document, int length) {}

  private final Fleet fleet;
  private final Workload.Edits settings;
  private final Draws draws;
  private final int kinds;

  private EditStream(Fleet fleet, Draws draws, int kinds) {
    this.fleet = fleet;
    this.settings = fleet.workload().edits();
    this.draws = draws;
    this.kinds = kinds;
  }

  /** For backlogs and live edits. */
  public static EditStream ofAllKinds(Fleet fleet, Draws draws) {
    return new EditStream(fleet, draws, KINDS.size());
  }

  /** For history and shore edits, which create nothing and attach nothing. */
  public static EditStream ofHistory(Fleet fleet, Draws draws) {
    return new EditStream(fleet, draws, Edit.HISTORY_KINDS);
  }

  public long state() {
    return draws.state();
  }

  /** Draws a device's next burst, cut short to the edits that it has left. */
  public Burst burst(int device, long left) {
    List<Integer> follows = fleet.drawn(device);
    boolean shared = draws.uniform() < settings.sharedShare();
    return burstIn(follows.get(shared ? 1 + draws.below(follows.size() - 1) : 0), left);
  }

  /** Draws the document and the length of a burst whose space is given. */
  public Burst burstIn(int space, long left) {
    return burstIn(space, fleet.documentWeights().draw(draws, fleet.documents(space)), left);
  }

  /** Draws only the length of a burst whose document is given. */
  public Burst burstIn(int space, int document, long left) {
    return new Burst(space, document, (int) Math.min(left, settings.burstChanges().draw(draws)));
  }

  public Kind kind() {
    return KINDS.get(fleet.kindWeights().draw(draws, kinds));
  }

  /** Draws the rest of an edit. The length matters only for the text and the list. */
  public Edit edit(Kind kind, int length) {
    int size = (kind == Kind.PHOTO ? settings.photoBytes() : settings.valueBytes()).draw(draws);
    double a = draws.uniform();
    double b = draws.uniform();
    int at = 0;
    int deleted = 0;
    int content = 0;
    if (kind == Kind.FIELD) {
      at = (int) (FIELDS * a);
      content = size;
    } else if (kind == Kind.COUNTER) {
      at = 1 + (int) (MAX_ADDITION * a);
    } else if (kind == Kind.PHOTO) {
      content = size;
    } else if (kind != Kind.CREATE && (a < INSERT_CHANCE || length == 0)) {
      at = (int) (b * (length + 1));
      content = size;
    } else if (kind != Kind.CREATE) {
      at = (int) (b * length);
      deleted = kind == Kind.LIST ? 1 : Math.min(size, length - at);
    }
    Edit edit = new Edit(kind, at, deleted, content, draws.state());
    draws.skip(content);
    return edit;
  }
}
