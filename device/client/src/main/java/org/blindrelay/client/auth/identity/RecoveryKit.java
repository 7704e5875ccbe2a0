package org.blindrelay.client.auth.identity;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import java.util.Random;
import org.blindrelay.access.JsonForm;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.Batch;
import org.jspecify.annotations.Nullable;

/** The secret file with which an organization regains control when its administrators are lost. */
public record RecoveryKit(
    ContentKey key, Organization organization, String clusterJson, FormatLevel foundingLevel) {
  private static final String KIND = "recovery key";
  private static final String SECRET = "secret";
  private static final String LOCKED = "locked_secret";
  private static final String LOCKED_WITH = "locked_with";

  /** Takes a new organization's recovery key, before the organization is stored. */
  public interface Keeper {
    /** Leaves it in the founder's store. Only for tests and tools, since a thief would find it. */
    Keeper ON_DEVICE = (kit, founding) -> Identity.putRecoveryKey(founding, kit.key);

    void keep(RecoveryKit kit, Batch founding);
  }

  public static RecoveryKit fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    return of(ContentKey.fromSecret(form.bytes(SECRET)), form);
  }

  public static boolean hasCode(String json) {
    return JsonForm.parse(KIND, json).has(LOCKED_WITH);
  }

  /** Returns the file's text without its lock, if it has one. */
  public static String unlocked(String json, @Nullable KeyLock lock) {
    JsonForm form = JsonForm.parse(KIND, json);
    if (!form.has(LOCKED)) {
      return fromJson(json).toJson();
    }
    String refusal =
        (form.has(LOCKED_WITH)
                ? "The recovery file is locked with the code that was shown when it was written."
                : "The recovery file is locked with the passphrase that its device had when it was written.")
            + " Give that one, or try another copy of the file.";
    if (lock == null) {
      throw new BlindrelayException(refusal);
    }
    byte[] locked = form.bytes(LOCKED);
    ContentKey key;
    try {
      key = lock.unlock(locked).get(0);
    } catch (BlindrelayException e) {
      throw new BlindrelayException(refusal, e);
    }
    return of(key, form).toJson();
  }

  private static RecoveryKit of(ContentKey key, JsonForm form) {
    Organization organization = Organization.fromJson(form.text("organization"));
    check(
        Identity.keysOf(new DeviceSecrets(key)).equals(organization.recovery()),
        "the recovery key does not match its organization. Try another copy of the file.");
    return new RecoveryKit(key, organization, form.text("cluster"), form.level());
  }

  public String toJson() {
    return form(SECRET, key.exportSecret()).print();
  }

  /** A recovery code locks it as a passphrase would, so 0.5.0 can open it too. */
  public String toLockedJson(KeyLock code, Random random) {
    return form(LOCKED, code.lock(List.of(key), random)).with(LOCKED_WITH, "recovery code").print();
  }

  private JsonForm form(String field, byte[] secret) {
    return JsonForm.of(KIND)
        .at(foundingLevel)
        .with(field, secret)
        .with("organization", organization.toJson())
        .with("cluster", clusterJson);
  }
}
