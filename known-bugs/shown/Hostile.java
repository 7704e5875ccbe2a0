import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.*;
import org.blindrelay.access.*;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.*;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.secrets.*;
import org.blindrelay.store.Batch;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * Does with a device what an unchanged client never would. Arguments: the device's folder, and one
 * of
 *
 * <pre>
 * notices SPACE MEMBER COUNT   queues notices for that member's inbox, of grants that do not exist
 * withhold SPACE DOC FILE      queues an edit that depends on an empty change, and puts that change in the file
 * release SPACE FILE           queues the change in the file
 * plant LATE STORE...          writes the device's unsent revocations to stopped nodes' stores, with that first byte
 * </pre>
 */
public class Hostile {
  static final SecureRandom RANDOM = new SecureRandom();
  static Core core;

  public static void main(String[] args) throws Exception {
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    try (Device device = Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults())) {
      core = Internals.core(device);
      switch (args[1]) {
        case "notices" -> {
          PublicKey member =
              device.space(args[2]).members().stream()
                  .filter(m -> m.name().equals(args[3]))
                  .findFirst()
                  .orElseThrow()
                  .id();
          core.run(
              () -> {
                for (int left = Integer.parseInt(args[4]); left > 0; left--) {
                  core.outbox().publish(new Notice(member, anyId(), anyId()), new Batch());
                }
              });
        }
        case "withhold" -> {
          Hash space = core.spaceId(args[2]);
          List<Hash> heads =
              List.copyOf(new TreeSet<>(device.space(args[2]).document(args[3]).heads()));
          Files.write(
              Path.of(args[4]), core.transact(() -> withhold(space, args[3], heads)).encoded());
        }
        case "release" -> {
          Item item = Item.parseStored(core.spaceId(args[2]), Files.readAllBytes(Path.of(args[3])));
          core.run(() -> core.outbox().publish(item, new Batch()));
        }
        case "plant" -> {
          List<RevocationEntry> entries = new ArrayList<>();
          for (RevocationEntry entry : core.transact(() -> core.revocations().unacked())) {
            byte[] bytes = entry.encoded().clone();
            bytes[0] = Byte.parseByte(args[2]);
            entries.add(new RevocationEntry(core.organization(), bytes));
          }
          for (String store : Arrays.copyOfRange(args, 3, args.length)) {
            try (RocksEngine engine = RocksEngine.open(Path.of(store))) {
              engine.write(RevocationRows.put(new Batch(), entries));
              engine.sync();
            }
          }
          System.out.println(entries.size());
        }
        default -> throw new IllegalArgumentException(args[1]);
      }
    }
  }

  static Bundle withhold(Hash space, String document, List<Hash> heads) {
    ChangeContext as = core.keyring().writeContext(space);
    Topic topic = core.keyring().topic(space, document);
    DocumentKey key = DocumentKey.of(core.keyring().key(space, as.epoch()), topic);
    ChangeCipher cipher = new ChangeCipher(RANDOM);
    var edit =
        new org.blindrelay.merge.edit.Document(name -> true).edit(e -> e.set("/hull", "CRACKED"));
    byte[] plaintext = edit.seal(as.author(), (after, bytes) -> anyId()).get(0).plaintext();
    Change withheld = cipher.encrypt(key, as, topic, heads, new byte[0]);
    core.outbox()
        .publish(
            bundle(cipher.encrypt(key, as, topic, List.of(withheld.id()), plaintext)), new Batch());
    return bundle(withheld);
  }

  static Bundle bundle(Change change) {
    BundleBuilder builder = new BundleBuilder(change.context(), null);
    builder.add(change, List.of(), List.of());
    return builder.seal(core.signer());
  }

  static Hash anyId() {
    byte[] bytes = new byte[32];
    RANDOM.nextBytes(bytes);
    return Hash.fromBytes(bytes);
  }
}
