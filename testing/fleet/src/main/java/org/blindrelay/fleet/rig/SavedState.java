package org.blindrelay.fleet.rig;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.gson.Gson;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.fleet.host.Folders;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.rig.guest.SetUpMain;
import org.blindrelay.fleet.rig.wire.Networks;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;

/**
 * A fleet just before its last ship arrives, and that ship's survey. The timed build makes it,
 * since no release need read what a later one stored. No run changes it.
 */
record SavedState(Path fleet, Survey survey) {
  /** Finds the trial's state within a folder, or else makes it there. */
  static SavedState of(Trial trial, Build build, Path states, Path scratch, Progress progress) {
    String name =
        "%s-%d-tablets-%08x"
            .formatted(build.version(), trial.timed().size(), Fingerprints.of(trial.history()));
    Path dir = states.resolve(name);
    Path survey = dir.resolve("survey.json");
    Path fleet = dir.resolve("fleet");
    Path lock = states.resolve(name + ".lock");
    return Disk.attempt(
        "lock",
        lock,
        () -> {
          try (FileChannel file = FileChannel.open(lock, CREATE, WRITE);
              FileLock unused = file.lock()) {
            if (!Files.exists(survey)) {
              progress.say("making " + dir + ", which later runs start from");
              Disk.deleteTree(dir);
              Files.createDirectories(fleet);
              setUp(trial, build, fleet, scratch, progress);
              Disk.write(survey, new Gson().toJson(survey(trial, build, fleet, scratch, progress)));
            }
            return new SavedState(fleet, new Gson().fromJson(Disk.read(survey), Survey.class));
          }
        });
  }

  private static void setUp(Trial trial, Build build, Path fleet, Path scratch, Progress progress) {
    Path workload = fleet.resolveSibling("workload.json");
    Disk.write(workload, trial.history());
    Stage.loadMarks(fleet);
    List<String> command = new ArrayList<>(build.onFull(SetUpMain.class, scratch));
    command.addAll(List.of(workload.toString(), fleet.toString(), Networks.SHORE));
    ProcessBuilder setUp =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    if (Programs.start(setUp).onExit().join().exitValue() != 0) {
      throw new BlindrelayException("the set-up failed, as it says above");
    }
    Path homes = fleet.resolve("devices");
    if (!trial.inPort().isEmpty()) {
      progress.say("syncing the " + trial.inPort().size() + " tablets that came earlier");
      build.cluster("up", fleet.resolve("cluster"));
      try (Crew crew = new Crew(build, Kit.open(fleet.resolve("kit")), homes, List.of(), scratch)) {
        crew.shared().catchUp(trial.inPort(), Map.of());
      }
      build.cluster("down", fleet.resolve("cluster"));
      trial.inPort().forEach(tablet -> Disk.deleteTree(homes.resolve(String.valueOf(tablet))));
    }
    Stage.saveMarks(fleet);
    Folders.force(fleet);
  }

  private static Survey survey(
      Trial trial, Build build, Path fleet, Path scratch, Progress progress) {
    progress.say("finding what the crew must send and fetch");
    try (Stage stage = Stage.open(fleet, build, scratch);
        Crew crew = new Crew(build, stage.kit(), stage.homes(), List.of(), scratch)) {
      crew.shared().catchUp(trial.forerunners(), Map.of());
      return Survey.take(stage, trial.timed());
    }
  }
}
