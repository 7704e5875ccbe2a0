package org.blindrelay.server;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import com.google.gson.Strictness;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Signer;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.TlsIdentity;
import org.jspecify.annotations.Nullable;

/** Everything that one node keeps. Its identity and settings lie outside {@link #data}. */
public record NodeDirectory(Path path) {
  static final String IDENTITY_FILE = "identity.json";
  static final String MAP_FILE = "cluster.json";
  static final String ORGANIZATION_FILE = "org.json";
  private static final Gson GSON =
      new GsonBuilder()
          .setStrictness(Strictness.STRICT)
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .setPrettyPrinting()
          .create();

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

  NodeSettings settings() {
    return NodeSettings.read(path.resolve(NodeSettings.FILE));
  }

  Signer signer() {
    return new Signer(FixedBytes.unhex(field(identity().signingKey, "signing_key")));
  }

  TlsIdentity tls() {
    Identity identity = identity();
    return TlsIdentity.decode(
        FixedBytes.unhex(field(identity.tlsKey, "tls_key")),
        FixedBytes.unhex(field(identity.tlsCertificate, "tls_certificate")));
  }

  /** Makes the node's keys and settings, and returns its entry for the map. */
  ClusterMap.Node create(ClusterLayout.Host host) {
    Addresses.parse(host.listen());
    Signer signer = Signer.generate(new SecureRandom());
    TlsIdentity tls = TlsIdentity.generate();
    HexFormat hex = HexFormat.of();
    Disk.write(path.resolve(NodeSettings.FILE), NodeSettings.initial(host.listen()));
    write(
        IDENTITY_FILE,
        new Identity(
            hex.formatHex(signer.exportSeed()),
            hex.formatHex(tls.key().getEncoded()),
            hex.formatHex(tls.encodedCertificate())));
    return new ClusterMap.Node(host.address(), host.zone(), signer.publicKey(), tls.pin());
  }

  /** Takes the lock that a running node holds, if it is free. Closing the result releases it. */
  Optional<FileChannel> tryLock() {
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
