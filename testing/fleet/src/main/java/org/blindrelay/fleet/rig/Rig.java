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
    if (states.toString().matches(".*[,:\\\\].*")) {
      throw new BlindrelayException(
          "an overlay cannot be mounted in " + states + "; name a folder without , : or \\");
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
