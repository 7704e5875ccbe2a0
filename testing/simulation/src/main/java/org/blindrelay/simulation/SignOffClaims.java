package org.blindrelay.simulation;

import com.google.gson.JsonObject;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;

/** Signs documents off with their value's digest as the reason, which any reader can then check. */
final class SignOffClaims {
  private SignOffClaims() {}

  static void appointOrWithdraw(Tablet.Run admin, Hash space, Tablet member) {
    boolean appoints =
        admin.core.transact(
            () -> !admin.core.keyring().approvals().appointed(space).contains(member.id));
    admin.core.run(() -> Approvals.set(admin.core.workspace(), space, member.name, appoints));
    admin.tablet().world.note(appoints ? "approver appointed" : "approver withdrawn", member);
  }

  /** What members with the same items must agree on. */
  static String summary(Document document) {
    return document.exists()
        ? document.signOffs().state()
            + " "
            + document.signOffs().list().stream()
                .map(each -> each.id().brief() + " " + each.withdrawn() + " " + each.replaced())
                .toList()
        : "";
  }

  static void sign(Tablet.Run run, Document document) {
    if (document.signOffs().maySign()
        && document.conflicts().isEmpty()
        && document.attachments().stream().allMatch(document::isDownloaded)) {
      document.signOffs().sign(document.heads(), digestOf(document.read()));
      run.tablet().world.note("sign-off", run.tablet());
    }
  }

  static void check(Tablet.Run run, Document document) {
    try {
      List<SignOff> all = document.signOffs().list();
      for (SignOff each : all) {
        if (!digestOf(document.signOffs().read(each.id()).value()).equals(each.reason())) {
          throw new Violation("sign-off: " + run.tablet() + " shows another version as signed");
        }
      }
      if (document.signOffs().state() == SignOff.State.SIGNED
          && all.stream().map(SignOff::reason).noneMatch(digestOf(document.read())::equals)) {
        throw new Violation("sign-off: " + run.tablet() + " calls an amendment signed");
      }
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      // A history may be damaged or incomplete, but a whole one must give the signed version.
      if (String.valueOf(e.getMessage()).contains("does not bear out")) {
        throw new Violation("sign-off: " + run.tablet() + " says that " + e.getMessage());
      }
    }
  }

  private static String digestOf(JsonObject value) {
    return new Encoder().string(Json.print(value)).hash().toString();
  }
}
