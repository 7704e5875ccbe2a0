package org.blindrelay.membership.ratis;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.ConsensusGroup;
import org.blindrelay.membership.consensus.ConsensusStorage;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Pledge;
import org.blindrelay.wire.control.Seating;
import org.jspecify.annotations.Nullable;

/**
 * A voter's folder: its pledge, and Ratis's log of the last sitting. Deleting it is safe while the
 * node is stopped. This class loads nothing of Ratis until there is such a log, or is to be one.
 */
public final class DiskChamber implements ConsensusStorage {
  private final Path folder;
  private final int self;
  private final Loop loop;
  private final Calls calls;
  private final ChamberMark mark;

  public DiskChamber(Path folder, int self, Loop loop, Calls calls, ChamberMark mark) {
    this.mark = mark;
    this.folder = folder;
    this.self = self;
    this.loop = loop;
    this.calls = calls;
  }

  @Override
  public Pledge load() {
    Path file = folder.resolve("pledge");
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      Pledge pledge = Pledge.parseFrom(bytes);
      if (!mark.isLastSaved(bytes)
          || (pledge.hasSeating() && !mark.isAllLogged(read(pledge.getSeating())))) {
        mark.forgetTenure();
      }
      return pledge;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public @Nullable Tenure tenure() {
    return mark.tenure();
  }

  @Override
  public void note(Tenure tenure) {
    mark.note(tenure);
  }

  @Override
  public void save(Pledge pledge) {
    try {
      Path partial = Files.createDirectories(folder).resolve("pledge.partial");
      Files.write(partial, pledge.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(partial, folder.resolve("pledge"), ATOMIC_MOVE);
      try (FileChannel entries = FileChannel.open(folder)) {
        entries.force(true);
      }
      mark.saved(pledge.toByteArray());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public ConsensusGroup open(Seating seating, Consumer<ClusterConfig> decided) {
    try {
      for (Path path : tree(folder.resolve("ratis"))) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw failure(e);
    }
    mark.logged(0, 0);
    return RatisSitting.start(
        log(seating), self, seating, new LinkRpc(loop, calls, seating), mark, decided);
  }

  @Override
  public Accepted read(Seating seating) {
    try {
      return RatisLog.read(tree(log(seating)), seating);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private Path log(Seating seating) {
    return folder.resolve("ratis").resolve(Long.toString(seating.getBallot()));
  }

  /** All in a folder, each entry before the folder that holds it. */
  private static List<Path> tree(Path root) throws IOException {
    try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }

  private BlindrelayException failure(IOException cause) {
    return new BlindrelayException(
        ("cannot use " + folder + " (" + cause + "); check its disk,")
            + " or stop the node and delete that folder, which the other voters restore",
        cause);
  }
}
