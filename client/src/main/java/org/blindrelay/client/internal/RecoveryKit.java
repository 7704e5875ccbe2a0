package org.blindrelay.client.internal;

import static org.blindrelay.format.FormatException.check;

import org.blindrelay.access.JsonForm;
import org.blindrelay.access.Organization;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;

/** The secret file with which an organization regains control when its administrators are lost. */
record RecoveryKit(ContentKey key, Organization organization, String clusterJson) {
  private static final String KIND = "recovery key";

  static RecoveryKit fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    ContentKey key = ContentKey.fromSecret(form.bytes("secret"));
    Organization organization = Organization.fromJson(form.text("organization"));
    check(
        Identity.keysOf(new DeviceSecrets(key)).equals(organization.recovery()),
        "the recovery key does not match its organization. Try another copy of the file.");
    return new RecoveryKit(key, organization, form.text("cluster"));
  }

  String toJson() {
    return JsonForm.of(KIND)
        .with("secret", key.exportSecret())
        .with("organization", organization.toJson())
        .with("cluster", clusterJson)
        .print();
  }
}
