package org.blindrelay.app.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import org.blindrelay.app.api.Targets.Written;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.merge.crdt.Attachments;

/** Attachments, streamed both ways. Whatever one holds, it is served as bytes and never a page. */
final class AttachmentRoutes {
  private static final String PREVIEW_BYTES = "preview_bytes";
  private static final String PATH = Targets.DOCUMENT + "/attachments/{attachment}";

  private final Targets targets;

  AttachmentRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.with(Load.FILE).addStream("GET", PATH, this::download);
    routes.with(Load.FILE).add("PUT", PATH, this::upload);
    routes.add("DELETE", PATH, this::detach);
    routes.with(Load.FILE).addBare(PATH + "/fetch", this::fetch);
    routes.add("GET", PATH + "/history", this::history);
    routes.with(Load.FILE).addStream("GET", PATH + "/preview", this::preview);
    routes.add("GET", Targets.DOCUMENT + "/attachments", this::list);
    routes.addBare(Targets.DOCUMENT + "/send-first", this::sendFirst);
  }

  private Object list(Call call) {
    return Targets.answer(
        targets.document(call), "attachments", targets.existing(call).attachmentInfo());
  }

  private Object sendFirst(Call call) {
    targets.existing(call).sendFirst();
    return Map.of();
  }

  private void preview(Call call) throws IOException {
    byte[] preview =
        holder(call)
            .preview(call.name("attachment"))
            .orElseThrow(() -> new HttpError(Code.NOT_FOUND, "this device has no preview of it"));
    OutputStream out = call.download();
    out.write(preview);
    out.flush();
  }

  private Object history(Call call) {
    Document document = targets.document(call);
    return Targets.answer(document, "changes", document.attachmentHistory(call.name("attachment")));
  }

  /** Downloads one that syncs have left on the cluster. */
  private Object fetch(Call call) {
    String document = holder(call).name();
    targets
        .device()
        .fetchAttachment(
            call.name("space"), document, call.name("attachment"), SyncOptions.defaults());
    return Map.of();
  }

  private void download(Call call) throws IOException {
    OutputStream out = call.download();
    holder(call).attachment(call.name("attachment"), out);
    out.flush();
  }

  /** The body may start with a preview. */
  private Written upload(Call call) throws IOException {
    int length =
        call.parameters(PREVIEW_BYTES).number(PREVIEW_BYTES, 0, Document.MAX_PREVIEW_BYTES, 0);
    InputStream content = call.body(Document.MAX_ATTACHMENT_BYTES + length);
    byte[] preview = Call.readUpTo(content, length);
    if (preview.length < length) {
      throw new HttpError(Code.BAD_REQUEST, "the body is shorter than " + PREVIEW_BYTES);
    }
    return new Written(targets.existing(call).attach(call.name("attachment"), content, preview));
  }

  private Written detach(Call call) {
    String name = call.name("attachment");
    return new Written(holder(call).edit(transaction -> transaction.detach(name)));
  }

  private Document holder(Call call) {
    Document document = targets.existing(call);
    String name = call.name("attachment");
    if (!document.attachments().contains(Attachments.listed(name))) {
      throw new HttpError(Code.NOT_FOUND, "the document has no attachment '" + name + "'");
    }
    return document;
  }
}
