package org.blindrelay.server.store;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.Premises;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.server.Checksummed;
import org.blindrelay.server.Disk;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.JsonFiles;
import org.jspecify.annotations.Nullable;

/**
 * The label in a node's store, and the file beside it that names the node's own. Neither is in a
 * backup. Only the holder of the node's lock may write them.
 */
public record StoreFiles(Path folder, StoreFolder store) implements Premises {
  private static final String LABEL = "label";
  private static final String CLUSTER = "cluster";
  private static final Gson GSON = JsonFiles.gson().create();

  private record Text(
      int node,
      @Nullable String id,
      OwnStore.@Nullable State state,
      long usedConfirmation,
      @Nullable List<Integer> gone,
      @Nullable List<Integer> held) {}

  public Path file() {
    return folder.resolve("own-store");
  }

  private EarlierMarks earlierMarks() {
    return new EarlierMarks(folder, store.path());
  }

  /** A label that has rotted is no label. */
  @Override
  public Found look() {
    if (store.isOutOfReach()) {
      return Found.OUT_OF_REACH;
    } else if (!store.exists()) {
      return Found.NOTHING;
    }
    String label = Disk.readIfThere(store.path().resolve(LABEL)).strip();
    return Found.store(label.matches("[0-9a-f]{1,16}") ? Long.parseUnsignedLong(label, 16) : 0);
  }

  /** A name that has rotted refuses the store too. */
  @Override
  public boolean isOfAnotherCluster(PublicKey cluster) {
    String named = clusterNamed();
    return !named.isEmpty() && !named.equals(cluster.toString());
  }

  private String clusterNamed() {
    return Disk.readIfThere(store.path().resolve(CLUSTER)).strip();
  }

  /** Has the node's own store name its cluster, for any other that it is mounted in. */
  public void nameCluster(PublicKey cluster) {
    if (!clusterNamed().equals(cluster.toString())) {
      Disk.write(store.path().resolve(CLUSTER), cluster + "\n");
    }
  }

  /** For the folder of an earlier release, it is what {@link #upgrade} would write. */
  @Override
  public @Nullable OwnStore ownStore() {
    if (!Files.exists(file())) {
      return isOfEarlierRelease() ? new OwnStore(-1, look().id(), earlierMarks().state()) : null;
    }
    try {
      Text text = GSON.fromJson(Checksummed.verify(Disk.read(file())), Text.class);
      if (text == null || text.id == null || text.state == null) {
        throw new JsonParseException("it is incomplete");
      }
      return new OwnStore(
          text.node,
          Long.parseUnsignedLong(text.id, 16),
          text.state,
          text.usedConfirmation,
          new OwnStore.Backup(
              Objects.requireNonNullElse(text.gone, List.of()),
              Objects.requireNonNullElse(text.held, List.of())));
    } catch (JsonParseException | NumberFormatException e) {
      throw new BlindrelayException(
          file() + " is damaged; delete it, and the node catches up as from a backup", e);
    }
  }

  /** An upgrade that was interrupted has labelled the store already. */
  private boolean isOfEarlierRelease() {
    Found found = look();
    return found.kind() == Found.Kind.STORE && (found.id() == 0 || earlierMarks().hasRun());
  }

  /** Whether any release has had a store here. */
  public boolean hasHadStore() {
    return Files.exists(file()) || earlierMarks().hasRun();
  }

  /** Gives the store of an earlier release its id. Does nothing to any other. */
  public void upgrade(int node) {
    if (!Files.exists(file()) && isOfEarlierRelease()) {
      long id = StoreTrust.newId(new SecureRandom());
      label(id);
      keep(new OwnStore(node, id, earlierMarks().state()));
    }
  }

  @Override
  public void keep(OwnStore own) {
    Text text =
        new Text(
            own.node(),
            Long.toHexString(own.id()),
            own.state(),
            own.usedConfirmation(),
            own.backup().gone(),
            own.backup().held());
    if (own.isReplacement()) {
      earlierMarks().setRestored();
    }
    Disk.write(file(), Checksummed.of(GSON.toJson(text)));
    earlierMarks().deleteOthers();
    if (!own.isReplacement()) {
      earlierMarks().clearRestored();
    }
  }

  @Override
  public void label(long id) {
    label(store.path(), id);
  }

  /** Also for a store that has yet to move in. */
  public static void label(Path store, long id) {
    Disk.write(store.resolve(LABEL), Long.toHexString(id) + "\n");
  }

  @Override
  public void makeStore() {
    RocksEngine.open(store.path()).close();
  }

  /** Whether the node's own store is in place. */
  public boolean holdsOwn() {
    OwnStore own = ownStore();
    return own != null && look().equals(Found.store(own.id()));
  }

  /** The same, and it is in this state. */
  public boolean holdsOwn(OwnStore.State state) {
    OwnStore own = ownStore();
    return own != null && own.state() == state && holdsOwn();
  }

  /** Whether the store is missing, or may know nothing of what the node did before. */
  public boolean isLostOrReplaced() {
    return !holdsOwn(OwnStore.State.WHOLE) && !holdsOwn(OwnStore.State.DAMAGED);
  }

  /** Leaves the folder like one that never had a store. */
  public void forget() {
    Disk.delete(file());
    earlierMarks().deleteOthers();
    earlierMarks().clearRestored();
  }
}
