package org.blindrelay.fleet.run;

import com.google.gson.Gson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;

/**
 * What a worker that has only servers has measured so far. It is fsynced every second of the timed
 * phase, so that the worker can resume after its machine lost power.
 */
record Checkpoint(List<WorkerRecord.Server> servers, List<WorkerRecord.Fault> faults) {
  void save(Path dir) {
    Disk.write(file(dir), new Gson().toJson(this));
  }

  static Checkpoint load(Path dir) {
    if (!Files.exists(file(dir))) {
      throw new BlindrelayException(
          dir + " has nothing to resume: only a worker without ships can, and only after time 0");
    }
    return new Gson().fromJson(Disk.read(file(dir)), Checkpoint.class);
  }

  private static Path file(Path dir) {
    return dir.resolve("checkpoint.json");
  }
}
