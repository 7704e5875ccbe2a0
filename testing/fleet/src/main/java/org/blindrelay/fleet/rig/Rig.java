package org.blindrelay.fleet.rig;

import com.google.gson.Gson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.fleet.rig.wire.Networks;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ChildJvm;
import org.blindrelay.server.Disk;

/**
 * Runs trials, each in namespaces of its own, which take all its processes and mounts with them.
 */
public final class Rig {
  private final List<String> isolation = Networks.isolation();
  private final Path states;

  /** Keeps saved states in that folder. Throws if this machine lacks a program or a right. */
  public Rig(Path dir) {
    states = Disk.attempt("create", dir, () -> Files.createDirectories(dir).toRealPath());
    requireOverlay();
  }

  /** Some file systems, such as a container's own overlay, cannot hold one. */
  private void requireOverlay() {
    Path probe = Disk.attempt("write in", states, () -> Files.createTempDirectory(states, "probe"));
    try {
      Disk.createFolder(probe.resolve("lower"));
      List<String> command = new ArrayList<>(isolation);
      command.addAll(Stage.overlay(probe.resolve("lower"), probe));
      Programs.run(command);
    } catch (BlindrelayException e) {
      throw new BlindrelayException(
          "a ship's link needs to mount an overlay in "
              + states
              + "; name a folder on ext4 or XFS, without , or : in its path. "
              + e.getMessage(),
          e);
    } finally {
      Disk.deleteTree(probe);
    }
  }

  /** Failed checks are in the outcome. A run that fails in any way leaves its stores and logs. */
  public Outcome run(Trial trial, Build build) {
    Path scratch = Disk.attempt("write in", states, () -> Files.createTempDirectory(states, "run"));
    Gson gson = new Gson();
    Disk.write(
        scratch.resolve(RunMain.JOB_FILE),
        gson.toJson(new RunMain.Job(trial, build, states.toString())));
    List<String> arguments = new ArrayList<>(Crew.SHARED_FLAGS);
    arguments.addAll(List.of(RunMain.class.getName(), scratch.toString()));
    ProcessBuilder run =
        ChildJvm.of(isolation, arguments)
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    if (Programs.start(run).onExit().join().exitValue() != 0) {
      throw new BlindrelayException(
          "the run failed, as it says above; its files are in " + scratch);
    }
    Outcome outcome =
        gson.fromJson(Disk.read(scratch.resolve(RunMain.OUTCOME_FILE)), Outcome.class);
    if (outcome.violations().isEmpty()) {
      Disk.deleteTree(scratch);
    } else {
      System.err.println("What the run wrote is in " + scratch);
    }
    return outcome;
  }
}
