package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.DOCUMENT;
import static org.blindrelay.app.api.Targets.SPACE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.Space;
import org.blindrelay.client.Spreadsheets;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;

/** Sign-offs, issued files and spreadsheets. Files are served as bytes, never as pages. */
final class ReportRoutes {
  private static final String SIGN_OFF = DOCUMENT + "/sign-offs/{id}";

  private final Targets targets;

  ReportRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes all) {
    all.add("GET", SPACE + "/members", call -> Map.of("members", targets.space(call).members()));
    all.add("GET", SPACE + "/approvers", call -> approvers(targets.space(call)));
    all.add("PUT", SPACE + "/approvers/{device}", this::appoint);
    all.add("DELETE", SPACE + "/approvers/{device}", this::withdraw);
    // Each may read a whole history or table, and so must not take an edit's turn.
    Routes routes = all.with(Load.HISTORY);
    routes.add(
        "GET",
        DOCUMENT + "/problems",
        call ->
            Targets.answer(targets.document(call), "problems", targets.existing(call).problems()));
    routes.add(
        "GET",
        DOCUMENT + "/sign-offs",
        call -> Targets.answer(targets.document(call), "sign_offs", signOffs(call).list()));
    routes.add("POST", DOCUMENT + "/sign-offs", this::sign);
    routes.add("GET", SIGN_OFF, call -> signOffs(call).read(id(call)));
    routes.add("GET", SIGN_OFF + "/amendments", this::amendments);
    routes.add(
        "GET",
        SIGN_OFF + "/other-keys",
        call ->
            Map.of(
                "other_keys",
                signOffs(call).otherKeys(id(call)),
                "files_left_out",
                signOffs(call).filesLeftOut(id(call)),
                "needs_copy",
                signOffs(call).needsCopy(id(call))));
    routes.addStream(
        "GET",
        SIGN_OFF + "/originals",
        call -> signOffs(call).issueOriginals(id(call), call.download()));
    routes.addStream("GET", SIGN_OFF + "/issue", this::issue);
    routes.addStream("GET", SIGN_OFF + "/attachments/{attachment}", this::attachment);
    all.with(Load.FILE).addBare(SIGN_OFF + "/fetch", this::fetch);
    all.with(Load.FILE).addBare(SIGN_OFF + "/fetch-copy", this::fetchCopy);
    routes.add("POST", SPACE + "/csv", this::importDocuments);
    routes.add("POST", DOCUMENT + "/csv", this::importTable);
    routes.addStream("GET", DOCUMENT + "/csv", this::exportTable);
  }

  private Object appoint(Call call) throws IOException {
    call.mayOmitLength().fields();
    return change(call, Space::appointApprover);
  }

  private Object withdraw(Call call) {
    boolean offline = call.parameters("offline").text("offline").orElse("").equals("true");
    return change(
        call, (space, name) -> (offline ? space.withoutSync() : space).withdrawApprover(name));
  }

  private Object change(Call call, BiConsumer<Space, String> change) {
    change.accept(targets.space(call), call.name("device"));
    return approvers(targets.space(call));
  }

  private static Object approvers(Space space) {
    return Map.of("approvers", space.approvers());
  }

  private SignOff sign(Call call) throws IOException {
    Fields body = call.fields("seen", "reason");
    body.required("seen");
    List<Hash> seen = Targets.changes(body.texts("seen").orElseThrow());
    return targets.existing(call).signOffs().sign(seen, body.text("reason").orElse(""));
  }

  /** It lists the conflicts before and after, since a sync may bring or settle one in between. */
  private Object amendments(Call call) {
    Document document = targets.document(call);
    Set<String> disputed = new LinkedHashSet<>();
    document.conflicts().forEach(each -> disputed.add(each.pointer()));
    List<Difference> amendments = signOffs(call).amendments(id(call));
    document.conflicts().forEach(each -> disputed.add(each.pointer()));
    return disputed.isEmpty()
        ? Map.of("amendments", amendments)
        : Map.of("amendments", amendments, "disputed", disputed);
  }

  private Object fetch(Call call) {
    targets
        .device()
        .fetchSigned(
            call.name("space"), targets.document(call).name(), id(call), SyncOptions.defaults());
    return Map.of();
  }

  private Object fetchCopy(Call call) {
    targets
        .device()
        .fetchCopy(
            call.name("space"), targets.document(call).name(), id(call), SyncOptions.defaults());
    return Map.of();
  }

  private void issue(Call call) {
    Fields asked = call.parameters("with_other_keys", "whole");
    Predicate<String> isSet = key -> asked.text(key).orElse("").equals("true");
    SignOffs.Layout layout = isSet.test("whole") ? SignOffs.Layout.WHOLE : SignOffs.Layout.CUSTOMER;
    signOffs(call).issue(id(call), layout, isSet.test("with_other_keys"), call.download());
  }

  private void attachment(Call call) throws IOException {
    OutputStream out = call.download();
    signOffs(call).attachment(id(call), call.name("attachment"), out);
    out.flush();
  }

  private CsvResult importDocuments(Call call) {
    Fields asked = call.parameters("key", "check", "code", "form", "spare_signed");
    Space space = targets.space(call);
    Form builtIn = Form.builtIn();
    Form form =
        asked
            .text("form")
            .map(id -> id.equals(builtIn.id()) ? builtIn : space.forms().get(id))
            .orElse(null);
    return space.spreadsheets().importDocuments(form, file(call), options(asked));
  }

  private CsvResult importTable(Call call) {
    Fields asked = call.parameters("key", "check", "code", "table");
    return targets
        .space(call)
        .spreadsheets()
        .importTable(
            targets.existing(call).name(), asked.requiredText("table"), file(call), options(asked));
  }

  private void exportTable(Call call) {
    Fields asked = call.parameters("table", "partial");
    String table = asked.requiredText("table");
    targets
        .space(call)
        .spreadsheets()
        .withPartialExports(asked.number("partial", 0, 1, 0) == 1)
        .exportTable(targets.existing(call).name(), table, call.download());
  }

  private static InputStream file(Call call) {
    return call.body(Spreadsheets.MAX_BYTES);
  }

  private static CsvOptions options(Fields asked) {
    return new CsvOptions(
        asked.requiredText("key"),
        asked.number("check", 0, 1, 0) == 1,
        asked.text("code").orElse(null),
        asked.number("spare_signed", 0, 1, 0) == 1);
  }

  private SignOffs signOffs(Call call) {
    return targets.document(call).signOffs();
  }

  private static Hash id(Call call) {
    return Targets.changes(List.of(call.name("id"))).get(0);
  }
}
