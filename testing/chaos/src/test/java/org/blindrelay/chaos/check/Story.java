package org.blindrelay.chaos.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Audited;
import org.blindrelay.chaos.record.Event.Change;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Described.Kind;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Read;
import org.blindrelay.chaos.record.Event.Refused;
import org.blindrelay.chaos.record.Event.Settled;
import org.blindrelay.chaos.record.Event.Synced;
import org.blindrelay.chaos.record.Event.Wrote;

/**
 * Builds a record of one space and one document, a nanosecond for each event. It starts with ann
 * and bob as members, and bob administers it. Edit "a" is change "change-a" in bundle "a", and
 * leaves the token "a".
 */
final class Story {
  static final String SPACE = "aurora";
  private static final List<String> DEVICES = List.of("ann", "bob");

  private final List<Event> events = new ArrayList<>();

  Story() {
    add(at -> new Founded(at, SPACE, "00", List.of(0, 1, 2)));
    DEVICES.forEach(device -> access("grant-" + device, device, true).ack("grant-" + device));
    DEVICES.forEach(device -> hold(device, "grant-ann").hold(device, "grant-bob"));
  }

  long now() {
    return events.size() + 1L;
  }

  Story add(LongFunction<Event> event) {
    events.add(event.apply(now()));
    return this;
  }

  Story access(String item, String device, boolean member) {
    return access(item, device, member, false);
  }

  Story demote(String item, String device) {
    return access(item, device, true, true);
  }

  private Story access(String item, String device, boolean member, boolean demoted) {
    add(at -> new Access(at, "bob", SPACE, device, member, demoted, List.of(item)));
    return add(at -> new Described(at, SPACE, item, Kind.ACCESS, List.of(), List.of()));
  }

  Story write(String device, String edit, String... after) {
    add(at -> new Wrote(at, device, SPACE, "report", "change-" + edit, edit, 1));
    return bundle(edit, after).hold(device, edit);
  }

  /** The bundle names no needs, so only its change's dependencies can tell on it. */
  Story bundle(String edit, String... after) {
    List<String> dependencies = List.of(after).stream().map(id -> "change-" + id).toList();
    List<Change> changes = List.of(new Change("change-" + edit, dependencies));
    return add(at -> new Described(at, SPACE, edit, Kind.BUNDLE, List.of(), changes));
  }

  Story hold(String device, String item) {
    return add(at -> new Held(at, device, SPACE, item));
  }

  Story ack(String item) {
    return add(at -> new Acked(at, at - 1, "ann", SPACE, item));
  }

  Story sync(String device, boolean upToDate, long since) {
    return add(at -> new Synced(at, since, device, upToDate, List.of()));
  }

  Story upToDate(String device) {
    return sync(device, true, now() - 1);
  }

  Story read(String device, String... tokens) {
    return read(device, tokens.length, String.join("", tokens), false, tokens);
  }

  Story read(String device, long tally, String digest, boolean last, String... tokens) {
    return add(
        at ->
            new Read(
                at, device, SPACE, "report", List.of(tokens), tally, digest, false, false, last));
  }

  /** A reading that shows nothing, and says that edits are held. */
  Story readHeld(String device) {
    return add(at -> new Read(at, device, SPACE, "report", List.of(), 0, "", false, true, false));
  }

  Story refuse(String device) {
    return add(at -> new Refused(at, at, device, SPACE));
  }

  Story audit(int node, boolean restarted, String... missing) {
    return add(at -> new Audited(at, at, node, SPACE, List.of(missing), restarted));
  }

  Story settle() {
    DEVICES.forEach(device -> add(at -> new Settled(at, device, true, 0)));
    return this;
  }

  Story auditAll() {
    return audit(0, false).audit(1, false).audit(2, false);
  }

  /** The promises broken, given a clean ending. */
  List<Promise> broken() {
    return settle().auditAll().brokenAsItStands();
  }

  List<Promise> brokenAsItStands() {
    return Verdict.of(events).examples().stream().map(Violation::promise).distinct().toList();
  }
}
