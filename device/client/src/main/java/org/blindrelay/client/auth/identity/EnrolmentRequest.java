package org.blindrelay.client.auth.identity;

import static org.blindrelay.format.FormatException.check;

import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.JsonForm;
import org.blindrelay.client.names.Fingerprint;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;

/** A new device's name and public keys. Its file is signed by the device, and holds no secret. */
public record EnrolmentRequest(String name, DeviceKeys keys) {
  private static final String KIND = "enrolment request";

  /** Reads a request and checks its signature. */
  public static EnrolmentRequest fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    DeviceKeys keys =
        new DeviceKeys(
            PublicKey.fromBytes(form.bytes("id")), Hash.fromBytes(form.bytes("encryption_key")));
    EnrolmentRequest request =
        new EnrolmentRequest(Names.checked("device", form.text("name")), keys);
    check(
        keys.id().signed(request.digest(), form.bytes("signature")),
        "the enrolment request was changed after the device made it. Ask the device for another.");
    return request;
  }

  public String toJson(Signer device) {
    return JsonForm.of(KIND)
        .with("name", name)
        .with("id", keys.id().toBytes())
        .with("encryption_key", keys.encryptionKey().toBytes())
        .with("signature", device.sign(digest()))
        .print();
  }

  public String fingerprint() {
    return Fingerprint.of(digest());
  }

  private Hash digest() {
    return keys.encode(Domain.ENROLMENT.begin().string(KIND).string(name)).hash();
  }
}
