package org.blindrelay.app.api;

import static java.util.stream.Collectors.toList;

import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.format.Hash;

/** Finds the space, document or changes that a call names. */
record Targets(Device device) {
  static final String SPACE = "/v1/spaces/{space}";
  static final String DOCUMENT = SPACE + "/documents/{document}";

  /** The answer to a write. */
  record Written(Hash change) {}

  /** An answer about a document, with the reasons why it may be short. */
  static Map<String, Object> answer(Document document, String key, Object value) {
    return Map.of(key, value, "warnings", document.warnings());
  }

  static List<Hash> changes(List<String> ids) {
    if (!ids.stream().allMatch(id -> id.matches("[0-9a-f]{64}"))) {
      throw HttpError.badRequest("a change's id is 64 hex digits; take it from heads or history");
    }
    return ids.stream().map(Hash::fromHex).collect(toList());
  }

  Space space(Call call) {
    String name = Normalizer.normalize(call.name("space"), Normalizer.Form.NFC);
    if (!device.hasSpace(name)) {
      throw new HttpError(
          Code.NOT_FOUND, "this device has no space '" + name + "'; see /v1/status, or sync");
    }
    return device.space(name);
  }

  Document document(Call call) {
    return space(call).document(call.name("document"));
  }

  Document existing(Call call) {
    Document document = document(call);
    if (document.exists()) {
      return document;
    }
    String quoted = "document '" + document.name() + "'";
    if (!document.isDeleted()) {
      String warnings =
          String.join("", document.warnings().stream().map(w -> "; " + w).collect(toList()));
      throw new HttpError(Code.NOT_FOUND, "this device has no " + quoted + warnings);
    }
    throw new HttpError(Code.DELETED, quoted + " is deleted; restore it, or put a new value");
  }
}
