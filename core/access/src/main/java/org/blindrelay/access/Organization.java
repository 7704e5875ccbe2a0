package org.blindrelay.access;

import java.util.Collections;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;

/** The public root of trust, which the host and every device hold. Thread-safe. */
public final class Organization {
  static final String KIND = "organization";

  /** More devices than one gateway meets between a first sync and the next, in a storm. */
  private static final int MAX_REMEMBERED_CERTIFICATES = 4096;

  private final String name;
  private final DeviceKeys recovery;
  private final Hash directory;
  private final Map<Hash, Boolean> verified =
      Collections.synchronizedMap(new LruMap<>(MAX_REMEMBERED_CERTIFICATES));

  /**
   * Describes an organization.
   *
   * @param recovery the key that appoints the first administrator and administers every space
   * @param directory the space in which administrators share the list of enrolled devices
   */
  public Organization(String name, DeviceKeys recovery, Hash directory) {
    this.name = name;
    this.recovery = recovery;
    this.directory = directory;
  }

  public static Organization fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    DeviceKeys recovery = decodeKeys(form.bytes("root"));
    return new Organization(form.text("name"), recovery, Hash.fromBytes(form.bytes("directory")));
  }

  private static DeviceKeys decodeKeys(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    DeviceKeys keys = DeviceKeys.decode(in);
    in.finish();
    return keys;
  }

  public String toJson() {
    return toForm().print();
  }

  JsonForm toForm() {
    return JsonForm.of(KIND)
        .with("name", name)
        .with("root", recovery.encode(new Encoder()).toBytes())
        .with("directory", directory.toBytes());
  }

  public static Organization decode(Decoder in) {
    return new Organization(in.string(), DeviceKeys.decode(in), in.hash());
  }

  public Encoder encode(Encoder out) {
    return recovery.encode(out.string(name)).id(directory);
  }

  public String name() {
    return name;
  }

  public DeviceKeys recovery() {
    return recovery;
  }

  public Hash directory() {
    return directory;
  }

  /** Returns the device that a credential is for, or throws {@link FormatException}. */
  public PublicKey authenticate(byte[] credential, Verifier verifier) {
    return Credential.decode(credential).verify(recovery.id(), verifier, verified);
  }
}
