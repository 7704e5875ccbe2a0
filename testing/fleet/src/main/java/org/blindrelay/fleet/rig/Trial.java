package org.blindrelay.fleet.rig;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.fleet.rig.wire.Shape;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * What to time: the last returning ship of a workload, behind that workload's link.
 *
 * @param json the workload, with any changes
 * @param tablets how many of its crew are timed: the last ones. Null for all.
 * @param route options of the nodes' route to the ship. Null for what the build's service sets.
 * @param waiting whether tablets are open and on the local network before they arrive
 * @param killPercent the share of the distinct bytes after which the busiest gateway is killed
 */
public record Trial(
    String json,
    @Nullable Integer tablets,
    double lossPercent,
    @Nullable Double queueMillis,
    @Nullable String route,
    boolean waiting,
    boolean cold,
    boolean slow,
    @Nullable Double killPercent) {
  private static final int FORERUNNERS = 8;

  /** These change nothing before time 0. */
  private static final List<String> TIMED_KEYS =
      List.of(
          "link",
          "ship_lan_mbit",
          "drops",
          "faults",
          "arrival",
          "resync_s",
          "deadline_s",
          "server_cores");

  public Trial {
    Fleet fleet = new Fleet(Workload.parse(json));
    int crew = lastCrew(fleet).size();
    require(crew > 0, "the workload has no returning tablet");
    require(fleet.workload().link() != null, "the workload has no link; give --link");
    require(fleet.workload().drops() == null, "real TCP has no \"drops\"; give --set drops=null");
    require(tablets == null || (tablets > 0 && tablets <= crew), "the crew has only " + crew);
    require(lossPercent >= 0 && lossPercent < 100, "the loss must be from 0 to below 100%");

    require(queueMillis == null || queueMillis >= 0, "the queue must be 0 ms or more");
    require(
        killPercent == null || (killPercent > 0 && killPercent <= 100),
        "the kill must come after more than 0% and at most 100%");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new BlindrelayException(problem);
    }
  }

  Fleet fleet() {
    return new Fleet(Workload.parse(json));
  }

  @Nullable Double lanMbit() {
    return Workload.parse(json).shipLanMbit();
  }

  Shape shape() {
    Workload.Link link = requireNonNull(Workload.parse(json).link());
    return new Shape(
        link, lossPercent, queueMillis == null ? Shape.usualQueueMillis(link) : queueMillis);
  }

  /** The part of the workload that a saved state depends on. */
  String history() {
    JsonObject keys = Json.parseObject(json);
    TIMED_KEYS.forEach(keys::remove);
    return keys.toString();
  }

  List<Integer> timed() {
    List<Integer> crew = lastCrew(fleet());
    return crew.subList(tablets == null ? 0 : crew.size() - tablets, crew.size());
  }

  /** The few that sync just before the timed ones in each run, and so warm the processes. */
  List<Integer> forerunners() {
    List<Integer> earlier = returningBefore(timed().get(0));
    return earlier.subList(Math.max(0, earlier.size() - FORERUNNERS), earlier.size());
  }

  /** All before those have synced in the saved state. */
  List<Integer> inPort() {
    List<Integer> earlier = returningBefore(timed().get(0));
    return earlier.subList(0, Math.max(0, earlier.size() - FORERUNNERS));
  }

  private List<Integer> returningBefore(int tablet) {
    return returning(fleet(), 0, tablet);
  }

  private static List<Integer> lastCrew(Fleet fleet) {
    int end = fleet.workload().voyage().devices();
    return returning(fleet, Math.max(0, end - fleet.workload().population().crewSize()), end);
  }

  private static List<Integer> returning(Fleet fleet, int from, int to) {
    return IntStream.range(from, to)
        .filter(device -> fleet.role(device) == Fleet.Role.RETURNING)
        .boxed()
        .toList();
  }
}
