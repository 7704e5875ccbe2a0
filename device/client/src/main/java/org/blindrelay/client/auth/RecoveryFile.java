package org.blindrelay.client.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.List;
import java.util.Random;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.storage.PrivateFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;

/** Keeps a new organization's recovery key out of its founder's store, and says where it is. */
public final class RecoveryFile implements RecoveryKit.Keeper {
  private static final byte[] PLACE = PrivateRow.RECOVERY_FILE.key();

  private final Path file;
  private final KeyLock lock;
  private final Random random;

  /** Throws if the file exists, or would lie in the device's folder. */
  public RecoveryFile(Path file, Path home, KeyLock lock, Random random) {
    this.file = file.toAbsolutePath().normalize();
    this.lock = lock;
    this.random = random;
    if (this.file.startsWith(home.toAbsolutePath().normalize())) {
      throw new BlindrelayException(
          "The recovery key must not lie in the device's folder. Name a file elsewhere.");
    } else if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new BlindrelayException(file + " exists. Name a new file for the recovery key.");
    }
  }

  @Override
  public void keep(RecoveryKit kit, Batch founding) {
    String json = kit.toLockedJson(lock, random);
    try {
      PrivateFiles.create(file, (json + "\n").getBytes(UTF_8), true);
      PrivateFiles.force(file.resolveSibling("."));
    } catch (IOException e) {
      throw new BlindrelayException(
          ("Cannot write the recovery key to "
                  + file
                  + " ("
                  + e
                  + "), so no organization was made.")
              + " Name another file, as with 'org create --recovery FILE'.",
          e);
    }
    founding.put(PRIVATE, PLACE, file.toString().getBytes(UTF_8));
  }

  /** What to tell the user for as long as the key is within this device's reach. */
  public static List<String> notices(AuthContext auth) {
    if (auth.identity.recoveryKey() != null) {
      return List.of(
          "This device holds the organization's recovery key, which no revocation can take from a"
              + " thief. Take it offline with 'recovery export FILE'.");
    }
    byte[] row = auth.engine.get(PRIVATE, PLACE);
    String place = row == null ? null : new String(row, UTF_8);
    return place != null && Files.exists(Paths.get(place))
        ? List.of("The recovery key is still in " + place + ". Move that file offline.")
        : List.of();
  }

  /** What revoking a device may leave open. Only the founder ever had the key. */
  public static List<String> risks(AuthContext auth, String deviceName) {
    Hash directory = auth.organization.directory();
    DirectoryEntry entry = auth.directory.find(deviceName);
    if (entry == null
        || !auth.verifiedStore
            .access(directory)
            .record(directory)
            .author()
            .equals(entry.keys().id())) {
      return List.of();
    }
    return List.of(
        deviceName
            + " created the organization. If it still held the recovery key, or a recovery file with"
            + " what opens it, whoever has it can go on reading and administering every space. No"
            + " revocation ends that: export the documents into a new organization.");
  }
}
