package org.blindrelay.app.api;

import java.io.IOException;
import java.util.function.Consumer;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.BackgroundSync;
import org.jspecify.annotations.Nullable;

/** Which attachments the device downloads and keeps. Each setting starts a sync. */
final class AttachmentBudgetRoutes {
  private static final String BUDGET = "/v1/attachment-budget";
  private static final String POLICY = "/attachment-policy";
  private static final long MEGABYTE = 1_000_000;

  private record Policy(AttachmentPolicy policy) {}

  private final Targets targets;
  private final BackgroundSync sync;

  AttachmentBudgetRoutes(Targets targets, BackgroundSync sync) {
    this.targets = targets;
    this.sync = sync;
  }

  void addTo(Routes routes) {
    routes.add("PUT", BUDGET, call -> setBudget(call.fields("megabytes", "offline")));
    routes.add("DELETE", BUDGET, call -> setBudget(null, false));
    routes.add(
        "GET", Targets.SPACE + POLICY, call -> new Policy(targets.space(call).attachmentPolicy()));
    routes.add(
        "PUT",
        Targets.SPACE + POLICY,
        call -> setPolicy(call, targets.space(call)::setAttachmentPolicy));
    routes.add(
        "GET",
        Targets.DOCUMENT + POLICY,
        call -> new Policy(targets.existing(call).attachmentPolicy()));
    routes.add(
        "PUT",
        Targets.DOCUMENT + POLICY,
        call -> setPolicy(call, targets.existing(call)::setAttachmentPolicy));
  }

  private AttachmentProgress setBudget(Fields body) {
    body.required("megabytes");
    return setBudget(
        MEGABYTE * body.number("megabytes", 0, Integer.MAX_VALUE, 0), body.flag("offline"));
  }

  private AttachmentProgress setBudget(@Nullable Long bytes, boolean evictsNow) {
    targets.device().setAttachmentBudget(bytes);
    if (evictsNow) {
      targets.device().evictAttachmentsWithoutSync();
    }
    sync.syncNow();
    return targets.device().attachmentProgress();
  }

  private Policy setPolicy(Call call, Consumer<AttachmentPolicy> setter) throws IOException {
    AttachmentPolicy policy = call.fields("policy").constant("policy", AttachmentPolicy.class);
    setter.accept(policy);
    sync.syncNow();
    return new Policy(policy);
  }
}
