package org.blindrelay.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.server.store.StoreFiles;
import org.blindrelay.server.store.StoreFolder;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.JsonFiles;
import org.blindrelay.transport.TlsIdentity;
import org.blindrelay.wire.control.Keys;
import org.jspecify.annotations.Nullable;

/** Everything that one node keeps. Its identity and settings lie outside {@link #data}. */
public record NodeDirectory(Path path) {
  static final String IDENTITY_FILE = "identity.json";
  static final String NEXT_IDENTITY_FILE = "identity.next.json";
  static final String MAP_FILE = "cluster.json";
  static final String ORGANIZATION_FILE = "org.json";
  private static final Gson GSON = JsonFiles.gson().setPrettyPrinting().create();

  /** The text of identity.json, in hex. The map's entry with this key is this node's. */
  private record Identity(String signingKey, String tlsKey, String tlsCertificate) {}

  public Path data() {
    return path.resolve("data");
  }

  public Path log() {
    return path.resolve("log");
  }

  Path pid() {
    return path.resolve("pid");
  }

  Path lock() {
    return path.resolve("lock");
  }

  /** Says that a generation was founded without the node. */
  public Path stranded() {
    return path.resolve("stranded");
  }

  StoreFolder store() {
    return new StoreFolder(data());
  }

  public StoreFiles storeFiles() {
    return new StoreFiles(path, store());
  }

  /** Looks at the store, and writes nothing. */
  public StoreTrust trust(int self, ClusterConfig charter) {
    return new StoreTrust(self, charter, storeFiles(), new SecureRandom());
  }

  /** Has a stopped node give up its restored store for the one that lies in its place. */
  public void adoptStore() {
    requireOwnUser();
    ClusterConfig charter = CharterFile.read(path);
    int self = number();
    if (self < 0) {
      throw notInMap();
    }
    if (!Disk.locked(lock(), "the node", () -> trust(self, charter).adopt())) {
      throw new BlindrelayException(
          trust(self, charter).look() == StoreTrust.Holding.OTHER
              ? "there is nothing to adopt, since the node waits for no restored store. Start it, and it takes the store in %s once the other replicas are current"
                  .formatted(data())
              : "there is nothing to adopt: no other store lies in %s. Start the node, and see 'cluster status'"
                  .formatted(data()));
    }
  }

  /** The number of the entry that has this node's key, or -1. */
  public int numberIn(ClusterMap map) {
    return map.nodes().stream().map(ClusterMap.Node::key).toList().indexOf(signer().publicKey());
  }

  /** The same, by the folder's own map, even once that has later keys for the node. */
  public int number() {
    ClusterMap map = CharterFile.read(path).map();
    int number = numberIn(map);
    OwnStore store = number < 0 ? storeFiles().ownStore() : null;
    return store != null && store.node() < map.nodes().size() ? store.node() : number;
  }

  /** Whether it has been started or restored here, and is no mere copy for another host. */
  public boolean hasRunHere() {
    return Files.exists(path.resolve(IDENTITY_FILE)) && (Files.exists(lock()) || store().exists());
  }

  public boolean hasRevocations() {
    return !new FsyncNote(this).isOfACopy() && new RevocationFile(this, false).read() != null;
  }

  public BlindrelayException notInMap() {
    return new BlindrelayException(
        "the keys in "
            + path
            + " are not in its map; copy the right files. If it was restored from before a rotation, use 'cluster replace'. Only if the whole cluster was restored, run 'backup confirm' for it, with --operator-key");
  }

  NodeSettings settings() {
    return NodeSettings.read(path.resolve(NodeSettings.FILE));
  }

  public Signer signer() {
    return signer(identity());
  }

  private Signer signer(Identity identity) {
    return new Signer(FixedBytes.unhex(field(identity.signingKey, "signing_key")));
  }

  TlsIdentity tls() {
    return tls(identity());
  }

  private TlsIdentity tls(Identity identity) {
    return TlsIdentity.decode(
        FixedBytes.unhex(field(identity.tlsKey, "tls_key")),
        FixedBytes.unhex(field(identity.tlsCertificate, "tls_certificate")));
  }

  /** What it holds as a voter. */
  Path consensus() {
    return path.resolve("consensus");
  }

  /** Makes the node's keys and settings, and returns its entry for the map. */
  ClusterMap.Node create(ClusterLayout.Host host) {
    write(IDENTITY_FILE, newIdentity());
    return createOnce(host);
  }

  /** The same, but it keeps keys that an earlier try made, which may yet enter the map. */
  ClusterMap.Node createOnce(ClusterLayout.Host host) {
    Addresses.parse(host.listen());
    Disk.write(path.resolve(NodeSettings.FILE), NodeSettings.initial(host.listen()));
    Identity identity = identityOnce(IDENTITY_FILE);
    return new ClusterMap.Node(
        host.address(), host.zone(), signer(identity).publicKey(), tls(identity).pin());
  }

  /** Makes the keys that are to replace the node's own, unless it has, and names them. */
  Keys prepareNextIdentity() {
    Identity next = identityOnce(NEXT_IDENTITY_FILE);
    return Keys.newBuilder()
        .setKey(Wire.bytes(signer(next).publicKey()))
        .setTlsPin(Wire.bytes(tls(next).pin()))
        .build();
  }

  /** The same, but never keys that were made earlier, which a backup may have brought back. */
  public Keys prepareUnusedIdentity(ClusterMap map) {
    takeUpNextIdentity(map);
    Disk.delete(path.resolve(NEXT_IDENTITY_FILE));
    return prepareNextIdentity();
  }

  /** Whether it is the node's key, or the one that is to replace that. */
  boolean hasKey(PublicKey key) {
    return Stream.of(IDENTITY_FILE, NEXT_IDENTITY_FILE)
        .filter(name -> Files.exists(path.resolve(name)))
        .anyMatch(name -> signer(read(name, Identity.class)).publicKey().equals(key));
  }

  /** Replaces the node's keys with the prepared ones, if the map names those. Says if it did. */
  public boolean takeUpNextIdentity(ClusterMap map) {
    Path next = path.resolve(NEXT_IDENTITY_FILE);
    if (Files.exists(next)) {
      PublicKey key = signer(read(NEXT_IDENTITY_FILE, Identity.class)).publicKey();
      if (map.nodes().stream().anyMatch(node -> node.key().equals(key))) {
        Path file = path.resolve(IDENTITY_FILE);
        Disk.attempt("replace", file, () -> Files.move(next, file, ATOMIC_MOVE));
        Log.line("took up the new key and certificate");
        return true;
      }
    }
    return false;
  }

  private Identity identityOnce(String name) {
    if (!Files.exists(path.resolve(name))) {
      write(name, newIdentity());
    }
    return read(name, Identity.class);
  }

  private static Identity newIdentity() {
    TlsIdentity tls = TlsIdentity.generate();
    HexFormat hex = HexFormat.of();
    return new Identity(
        hex.formatHex(Signer.generate(new SecureRandom()).exportSeed()),
        hex.formatHex(tls.key().getEncoded()),
        hex.formatHex(tls.encodedCertificate()));
  }

  /**
   * Refuses a user whose files the node could not use. A folder of root's in which no node has run
   * is anyone's who may write there.
   */
  void requireUser(UserPrincipal user) {
    boolean hasRun = Files.exists(lock());
    UserPrincipal owner = Files.exists(path) ? Disk.owner(hasRun ? lock() : path) : user;
    if (!owner.equals(user) && (hasRun || !owner.getName().equals("root"))) {
      throw new BlindrelayException(
          ("the node in "
                  + path
                  + " belongs to the user "
                  + owner.getName()
                  + ", who could not use the files that this makes;")
              + " run it as that user, as with 'sudo -u'");
    }
  }

  public void requireOwnUser() {
    requireUser(Disk.user());
  }

  /** Takes the lock that a running node holds, if it is free. Closing the result releases it. */
  public Optional<FileChannel> tryLock() {
    return Disk.tryLock(lock());
  }

  private Identity identity() {
    return read(IDENTITY_FILE, Identity.class);
  }

  private <T> T read(String name, Class<T> shape) {
    try {
      return field(GSON.fromJson(Disk.read(path.resolve(name)), shape), name + " content");
    } catch (JsonParseException e) {
      throw new BlindrelayException(path.resolve(name) + " is not valid JSON; repair it", e);
    }
  }

  private void write(String name, Object content) {
    Disk.write(path.resolve(name), GSON.toJson(content) + "\n");
  }

  private <T> T field(@Nullable T value, String name) {
    if (value == null) {
      throw new BlindrelayException("the files in " + path + " have no " + name + "; restore them");
    }
    return value;
  }
}
